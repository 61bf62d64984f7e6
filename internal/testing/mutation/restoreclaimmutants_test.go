package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "A10 the standby's check suffices for copies", test: "TestRestoredPrimaryAwaitsWitness",
			original:    `if !t.hasCommonHistory() || t.mayHaveRunningOriginals() {`,
			replacement: `if !t.hasCommonHistory() {`,
		},
		{
			name: "A10 copies of a single site need no override", test: "TestRestoredSingleSiteNeedsOverride",
			original:    `if t.awaitsRestoreOverride() && !isOverridden {`,
			replacement: `if false {`,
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
			original:    `(t.state.HasCopiedVote || t.Shards.Restored.HasControlGroup)`,
			replacement: `t.state.HasCopiedVote`,
		},
		{
			name: "A10 peers check a restored control group", test: "TestPeersCheckNoRestoredControlMajority",
			original:    `return matches(uint32(kv.ControlGroup), state.Control)`,
			replacement: `return false`,
		},
		{
			name: "A10 only a restored shard stops a primary", test: "TestRestoredControlGroupStopsEveryNodeOfPrimary",
			original:    `groups.HasControlGroup = c.IsRestoredShard(state.Control)`,
			replacement: ``,
		},
		{
			name: "A10 only a restored shard needs a claim", test: "TestRestoredControlGroupAloneAwaitsWitness",
			original:    `return !shards.Restored.IsEmpty() && state.Mode.Role.IsPrimary() &&`,
			replacement: `return shards.Restored.ShardCount > 0 && state.Mode.Role.IsPrimary() &&`,
		},
		{
			name: "A8 an empty disk is trusted beside a restored control group", test: "TestEmptyStandbyDiskAwaitsCheckOfControlGroup",
			original:    `if state.Mode.Role.IsStandby() && c.hasUncheckedVoters(state.Control, mayBeMarked) {`,
			replacement: `if false {`,
		},
		{
			name: "a promotion races the site's own handover", test: "TestPromotionWaitsForHandoverOverWorkingLink",
			original:    `&& t.isRunning(pb.ProcedureKind_SWITCHOVER) && t.isLinkTwoWay() {`,
			replacement: `&& false {`,
		},
		{
			name: "a promotion races that of the other site", test: "TestPromotionWaitsForOtherPromotionOnlyWhileThatSiteAnswers",
			original:    `if t.awaitsRemotePromotion() {`,
			replacement: `if false {`,
		},
		{
			name: "the report of a former process names a shard leader", test: "TestReportOfFormerProcessNamesNoShardLeader",
			original:    `|| d.HasRestartedSince(entry.leader, entry.receivedAt) {`,
			replacement: `{`,
		},
		{
			name: "a promotion begins before a starting voter has deposed the leader", test: "TestPromotionOutlastsVoterThatSkipsTermsOnSlowDisk",
			original:    `&& l.mayBeDeposedByStartingVoter() {`,
			replacement: `&& false {`,
		},
		{
			name: "A10 deposed originals take the record back", test: "TestDeposedOriginalsNeverResume",
			original:    `t.fenceForRestoreClaim(previous)`,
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
