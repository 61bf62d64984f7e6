package mutation

func init() { mutants = append(mutants, snapshotMutants...) }

// snapshotMutants each delete a log that a pinned snapshot needs.
var snapshotMutants = []mutant{
	{
		name: "a retired replica deletes its log without storing its snapshots", test: "TestSnapshotSurvivesCrashAfterDeletionOfMovedLog",
		original:    `r.jobs.run(r.store.MovePinsToBase, func() {`,
		replacement: `r.jobs.run(func() error { return nil }, func() {`,
	},
	{
		name: "the rebalancing selects an empty node that holds a snapshot", test: "TestEmptyNodeGetsNoShardWhileItHoldsSnapshot",
		original:    `shardCounts[node] == 0 && v.holdsSnapshot(node)`,
		replacement: `false`,
	},
	{
		name: "a removed replica ignores the snapshots in its backlog", test: "TestSupersededReplicaKeepsSnapshotBeforeItKnowsCut",
		original:    `r.snapshots.restoreFromBacklog()`,
		replacement: `r.snapshots.syncPins()`,
	},
	{
		name: "a removed replica ignores the entries above its logged commit index", test: "TestSupersededReplicaKeepsSnapshotBeforeItKnowsCut",
		original:    `s.raft.ApplySoleVoterEntries()`,
		replacement: `s.raft.ApplyPostponedEntries()`,
	},
}
