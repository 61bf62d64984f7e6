package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "A10 the standby's check suffices for copies", test: "TestRestoredPrimaryAwaitsWitness",
			original:    `if !t.hasCommonHistory() || t.mayHaveRunningOriginals() {`,
			replacement: `if !t.hasCommonHistory() {`,
		},
		{
			name: "A10 copies wait for no lease", test: "TestRestoredPrimaryWaitsOutLeaseOfOriginals",
			original:    `case t.RevocationTime >= timing.`,
			replacement: `case t.RevocationTime >= 0*timing.`,
		},
		{
			name: "A10 copies enroll other arbiters", test: "TestRestoredPrimaryNeedsOverrideWithoutEveryArbiter",
			original:    `|| t.isChanged || t.mayHaveRunningOriginals() {`,
			replacement: `|| t.isChanged {`,
		},
		{
			name: "A10 a restarted standby confirms the claim of copies", test: "TestRestoredPrimaryNeedsOverrideWithoutEveryArbiter",
			original:    `(record.HasEnrolledWitness() || t.isLimitConfirmed())`,
			replacement: `true`,
		},
		{
			name: "A10 copies change the record on a command", test: "TestRestoredPrimaryAwaitsWitness",
			original:    `if !needsClaim ||`,
			replacement: `if true || !needsClaim ||`,
		},
		{
			name: "A10 copies from version 4 need no claim", test: "TestRestoredPrimaryNeedsClaimBeforeItHasMarkedItsVote",
			original:    `(t.state.HasCopiedVote || t.Nodes.HasRestoredControlGroup)`,
			replacement: `t.state.HasCopiedVote`,
		},
		{
			name: "A8 any host of a replica is a needed node", test: "TestRestoredStandbyIsAdmittedOnlyBesideNeededNode",
			original: `node := kv.NodeID(shard.Nodes[0])
		isOnlyReplica := isOnlyReplicaOn(shard, node) &&`,
			replacement: `node := kv.NodeID(max(shard.Nodes[0], shard.Nodes[len(shard.Nodes)/2], shard.Nodes[len(shard.Nodes)-1]))
		isOnlyReplica :=`,
		},
		{
			name: "A10 deposed originals take the record back", test: "TestDeposedOriginalsNeverResume",
			original:    `t.fenceForRestoreClaim(previous)`,
			replacement: ``,
		},
		{
			name: "A8 a successor outranks a later summary", test: "TestPrimaryAdmitsSuccessorOnlyWithCompleteProof",
			original:    `&& t.state.Arbitration.FormerSummaryVersion <= succession.SummaryVersion`,
			replacement: ``,
		},
		{
			name: "H7 a restored standby forks below the primary's commits", test: "TestRestoredStandbyIsPromotedOnlyAbovePrimaryThatHasLostHistory",
			original:    `fence.Drained && kv.Timestamp(fence.LastCommitTimestamp) <= t.Shards.ResolvedTimestamp`,
			replacement: `fence.Drained && kv.Timestamp(fence.LastCommitTimestamp) <= kv.MaxTimestamp`,
		},
		{
			name: "A10 the control leader ships before the claim", test: "TestStandbyServesNoLostMinTimestampBeforeContinuation",
			original:    `l.adoptProgress(progress, l.mayClearProcesses())`,
			replacement: `l.adoptProgress(progress, l.monitor.hasCheckedProcesses())`,
		},
	}...)
}
