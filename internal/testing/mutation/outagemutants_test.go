package mutation

func init() { mutants = append(mutants, outageMutants...) }

// outageMutants each break a rule of the outage logs.
var outageMutants = []mutant{
	{
		name: "O1 the cut counts unsynced batches", test: "TestReturningStandbyNodeReadsOutageLogs",
		original:    `l.unsynced, l.appended = append(l.unsynced, batch), newBatchEnd(batch)`,
		replacement: `l.unsynced, l.appended = append(l.unsynced, batch), newBatchEnd(batch); l.synced = l.appended; l.syncedEnds = append(l.syncedEnds, l.synced)`,
	},
	{
		name: "O1 a holder continues a log below the cut", test: "TestOutageLogOutlastsItsHolder/wiped",
		original:    `if log.synced.timestamp < site.Cut {`,
		replacement: `if false {`,
	},
	{
		name: "O2 a returning replica applies uncompared batches", test: "TestReturningReplicaRollsBackBatchesOfLostHistory",
		original:    `max(s.getUnloggedEnd(), s.state.GetCheckedTimestamp())`,
		replacement: `kv.MaxTimestamp`,
	},
	{
		name: "O2 a node takes a cut without its state", test: "TestReturningReplicaRollsBackBatchesOfLostHistory",
		original:    `|| update.StateVersion <= a.state.Version {`,
		replacement: `|| true {`,
	},
	{
		name: "O2 outage logs are dropped before the replica has the cut", test: "TestReturningDiskMakesStandbyPromotableWithoutPrimary",
		original:    `&& entry.CheckedTimestamp >= cut`,
		replacement: ``,
	},
	{
		name: "O3 an unchecked primary starts an outage log", test: "TestUncheckedPrimaryStartsNoOutageLog",
		original:    `progress == nil || progress.IsProcessUnchecked`,
		replacement: `progress == nil`,
	},
	{
		name: "O3 a cut is replicated without its proof", test: "TestWritesOutlastRestoredStandbyDisk",
		original:    `, CutProof: l.monitor.buildCutProof(cut)`,
		replacement: ``,
	},
	{
		name: "O3 no outage log starts at a fork", test: "TestWritesOutlastStandbyFaultAfterRecovery",
		original:    `|| ack.Received <= s.state.Mode().ForkTimestamp `,
		replacement: ``,
	},
	{
		name: "O6 outage logs end with their timeline", test: "TestReturningReplicaReadsOutageLogsOfBothTimelines",
		original:    `next.OutageLogs = l.continueOutageLogs(next)`,
		replacement: `next.OutageLogs = nil`,
	},
	{
		name: "O6 a replica forks before it has read its outage logs", test: "TestReturningReplicaReadsOutageLogsOfBothTimelines",
		original:    `(isFork || mode.Role != l.mode.Role)`,
		replacement: `mode.Role != l.mode.Role`,
	},
	{
		name: "O6 a replica is fenced at an outdated cut", test: "TestReplicaWithOutdatedCutReadsOutageLogsBeforeItsMode",
		original:    `isCutFinal && cut != 0`,
		replacement: `(isCutFinal || true) && cut != 0`,
	},
	{
		name: "O6 an old primary waits for its dead node", test: "TestWritesOutlastStandbyFaultAtSwitchover",
		original:    `if t.isDrained() || t.mayFollowWithoutReplicas() {`,
		replacement: `if t.isDrained() {`,
	},
	{
		name: "P10 an evacuated replica leads in the promoted site", test: "TestEvacuatedReplicaDoesNotFollowPromotion",
		original:    `func (s *localShard) isSuperseded() bool {`,
		replacement: `func (s *localShard) isSuperseded() bool { if s.site.Mode.Role.IsPrimary() { return false };`,
	},
	{
		name: "P9 a standby without a cut runs no round", test: "TestStandbyWithoutCutRefillsStaleShardsAndThenRunsRound",
		original:    `interrupted != 0 || !m.holdsRefillsWithoutCut()`,
		replacement: `true || !m.holdsRefillsWithoutCut()`,
	},
	{
		name: "P6 a node without a link keeps its streams", test: "TestOutageLogsOutlastPrimaryRestart",
		original:    `leader == 0 || m.needsLogForLink(leader);`,
		replacement: `leader == 0;`,
	},
	{
		name: "P6 a data stall between the sites is ignored", test: "TestWritesOutlastDataStallBetweenSites",
		original:    `d.recordStandbyDataStall(node)`,
		replacement: ``,
	},
	{
		name: "P6 the cut waits for a returned replica without disk space", test: "TestWritesOutlastReturnedNodeWithoutSpace",
		original:    `c == nil && l.budgets.hasSpaceForStream(l.site.SiteState)`,
		replacement: `c == nil`,
	},
	{
		name: "O3 an unchecked process takes a leadership from a checked one", test: "TestUncheckedNodeLeavesOutageLogToItsLeader",
		original:    ` || r.wouldBlockOutageLog()`,
		replacement: ``,
	},
	{
		name: "P6 a route to the primary is no contact", test: "TestStandbyBehindRoutesNeedsNoOutageLog",
		original:    `a.detector.RecordReverseRoute(from, intermediate); isStandby(a.state)`,
		replacement: `a.detector.RecordReverseRoute(from, intermediate); false`,
	},
	{
		name: "O3 a node without a link has no route", test: "TestWritesOutlastStandbyFaultAtRestartOfBothSites",
		original:    `a.detector.RenewRouteToPrimary(node)`,
		replacement: ``,
	},
	{
		name: "O3 a node without a link is logged during a challenge", test: "TestRunningReplicaAnswersChallengeForEmptyOutageLog",
		original:    `(!m.hasPrimaryChallenge() || !m.state.Allows(version.V5))`,
		replacement: `true`,
	},
	{
		name: "O3 an empty log supersedes the replica before a challenge", test: "TestWritesOutlastStandbyFaultAtPrimaryRestart",
		original:    `r.site.isProcessUnchecked() && r.subscription.ReachesEmptyLog(ack)`,
		replacement: `false`,
	},
	{
		name: "P6 a running replica without rows gets no outage log", test: "TestWritesOutlastStandbyFault",
		original:    `return outage.isBlocked &&`,
		replacement: `return false &&`,
	},
	{
		name: "P6 a node in a crash loop counts as running", test: "TestWritesOutlastCrashLoopOfDistantStandbyNode",
		original:    `isLooping: run.isLooping || run.isAlive`,
		replacement: `isLooping: false`,
	},
	{
		name: "P9 a replica need not gain on the cut", test: "TestReplicaAtSpeedOfCutCatchesUp",
		original:    `e.maxGap-(now-e.gapTime)/gapDecayDivisor`,
		replacement: `e.maxGap`,
	},
	{
		name: "P9 a refill continues beside the outage log", test: "TestOutageLogEndsRefillOfReturnedReplica",
		original:    `return hasPassedRows || isFollowing`,
		replacement: `return hasPassedRows && isFollowing`,
	},
	{
		name: "P6 an isolated standby node keeps its streams", test: "TestIsolatedStandbyNodeLosesItsStreams",
		original:    `return ack.StateVersion < s.ack.GetStateVersion() &&`,
		replacement: `return false &&`,
	},
}
