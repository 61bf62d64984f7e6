package mutation

func init() { mutants = append(mutants, consensusMutants...) }

const libraryComparison = "TestNodeMatchesLibraryOnRandomSchedules"

// consensusMutants each break a rule of Raft's log replication, or of quiescent replicas.
var consensusMutants = []mutant{
	{
		name: "P6 a quiescent worker ignores other shards' commits", test: "TestSiteWithoutCommitsIsQuiescentUntilAnyShardHasOne",
		original:    `if message.LastCommit != w.site.progress.LastCommit {`,
		replacement: `if false {`,
	},
	{
		name: "P1 a leader acknowledges an entry that its own disk lacks", test: "TestOnlyLocallyDurableEntriesAreApplied",
		original:    `return min(n.log.committed, n.log.durable)`,
		replacement: `return n.log.committed`,
	},
	{
		name: "H11 a quiescent replica ignores the failure detector", test: "TestLatePeersEndTheRenewalsOfAQuiescentReplicaAtOnce",
		original:    `h.site.Liveness = liveness h.site.requestSweep()`,
		replacement: `h.site.Liveness = liveness`,
	},
	{
		name: "P1 a leader counts its unsynced entries", test: libraryComparison,
		original:    `usualVoterCount), n.log.durable)`,
		replacement: `usualVoterCount), n.log.lastIndex)`,
	},
	{
		name: "P1 a learner counts toward the majority", test: libraryComparison,
		original:    `!follower.IsLearner {`,
		replacement: `true {`,
	},
	{
		name: "P1 a leader commits an entry of an earlier term by itself", test: libraryComparison,
		original:    `|| index < n.firstOwnIndex`,
		replacement: ``,
	},
	{
		name: "P1 the write of a replaced entry counts as durable", test: "TestWriteOfReplacedEntryDoesNotMakeItsReplacementDurable",
		original:    `receipt.truncationCount != l.truncationCount ||`,
		replacement: ``,
	},
	{
		name: "P1 a repeated append truncates the log", test: libraryComparison,
		original:    `!n.log.hasEntry(response.Index, entry.Term) {`,
		replacement: `true {`,
	},
	{
		name: "P1 a follower commits entries that its leader has not compared", test: "TestFollowerCommitsOnlyEntriesThatTheLeaderHasCompared",
		original:    `min(request.Commit, response.Index)`,
		replacement: `min(request.Commit, n.log.lastIndex)`,
	},
	{
		name: "P10 a leader proposes two membership changes at once", test: libraryComparison,
		original:    `if n.membershipIndex > n.log.applied {`,
		replacement: `if false {`,
	},
	{
		name: "P10 a voter campaigns under an outdated membership", test: libraryComparison,
		original:    `if !n.isLeader() && !n.log.hasUnappliedMembershipChange() {`,
		replacement: `if !n.isLeader() {`,
	},
}
