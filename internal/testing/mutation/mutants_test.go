package mutation

// mutant breaks one rule. The prefixes of the names refer to docs/internals/architecture.md and docs/operate/guarantees.md.
type mutant struct {
	name string
	// test is the test function that must fail. Any change of the code changes what a seed
	// does, so a sweep qualifies only if at least one of 15 seeds catches the mutant.
	test string
	// original occurs exactly once in the non-test code of the module. A space matches any whitespace.
	original    string
	replacement string
}

var mutants = []mutant{
	{
		name: "P10 a started node asks no observer", test: "TestRevertedDisks",
		original:    `if record.IsRestored {`,
		replacement: `if record.StartCount = 0; true {`,
	},
	{
		name: "H9 a restarted site forgets a dead node's spooled commits", test: "TestRestartedSiteRemembersDeadSpoolHolder",
		original:    `(isComplete || !slices.Contains(v.State.ExportHolders, node))`,
		replacement: `(isComplete || true)`,
	},
	{
		name: "H9 a node leaves before it has compared its replicas", test: "TestRemovalWaitsUntilStartedNodeHasComparedItsReplicas",
		original:    `mayFindPages := !isComplete &&`,
		replacement: `mayFindPages := false && !isComplete &&`,
	},
	{
		name: "P10 a node runs before its observers have answered", test: "TestUnvouchedNodesWaitForOverride",
		original:    `a.gate.MayRun() { a.Actor.Tick()`,
		replacement: `true { a.Actor.Tick()`,
	},
	{
		name: "P10 a node ignores an observer's later stamp", test: "TestRevertedDiskLosesNoCommit",
		original:    `if isKnown { reply.Stamp = t.stamps.Entries[index].Stamp }`,
		replacement: `if isKnown { reply.Stamp = &wire.DiskStamp{} }`,
	},
	{
		name: "P10 starting nodes vouch for each other", test: "TestQuorumOfRestart",
		original:    `case reply.IsRunning || isExternal:`,
		replacement: `case true:`,
	},
	{
		name: "P10 writes before the verdict count", test: "TestSecondRestartHidesNoRevert",
		original:    `case record.UnvouchedPosition == 0:`,
		replacement: `case true:`,
	},
	{
		name: "P10 a start is registered without a sync", test: "TestNodeRunsOnlyOnceItsStartIsDurableOnObservers",
		original:    `return reply, request.Step == wire.ObserverRequest_REGISTER`,
		replacement: `return reply, false`,
	},
	{
		name: "P10 a membership change replaces observers", test: "TestRevertPastGrowthIsNoticedByEarlierObservers",
		original:    `selectObservers(g.config.Self, state, previous)`,
		replacement: `selectObservers(g.config.Self, state, nil)`,
	},
	{
		name: "P4 a given-up node trusts its disk after an approval", test: "TestLostNodesWithoutAnyWitnessServeNoStaleRead",
		original:    `len(marks) > 0 {`,
		replacement: `len(marks) < 0 {`,
	},
	{
		name: "P8 apply --all repeats a client's Add", test: "TestRepeatedEntryNeedsItsID",
		original:    `requiresUnaffected(request) && reviewErr == nil`,
		replacement: `false`,
	},
	{
		name: "P8 apply --all trusts reads of other keys", test: "TestEntryWithUnknownReadsNeedsItsID",
		original:    `case !entry.ReadsOnlyWrittenKeys:`,
		replacement: `case false:`,
	},
	{
		name: "P8 apply --all ignores a dismissed predecessor", test: "TestConditionalEntryFollowsOnlyAppliedEntries",
		original:    `isDismissed && !mayBeConditional(entry) ||`,
		replacement: `isDismissed ||`,
	},
	{
		name: "P8 apply --all applies a lost transaction and its lost repeat", test: "TestLostRepeatOfLostTransactionNeedsItsID",
		original:    `!isDismissed && isSameTimeline`,
		replacement: `!isDismissed && (isSameTimeline || true)`,
	},
	{
		name: "S5 the archive omits merged entries", test: "TestArchiveExportsAppliedAndPurgedEntry",
		original:    `&& !isApplyMark {`,
		replacement: `&& !isApplyMark && len(mutation.Payload) == 1 {`,
	},
	{
		name: "P10 a site runs at a stored version below 4", test: "TestLowerStoredVersionRunsAtOldest",
		original:    `max(version.Deployment(field), version.Oldest)`,
		replacement: `max(version.Deployment(field), version.V1)`,
	},
	{
		name: "A3 a migrated primary grants its own leases", test: "TestMigratedPrimaryWithLiftedLimitIsNotAlone",
		original:    `t.maybeCreateRecord() previous := t.getRecord()`,
		replacement: `t.maybeCreateRecordAlone(); previous := t.getRecord()`,
	},
	{
		name: "A3 a migrated primary needs no lease", test: "TestMigratedSiteWithLiftedLimitNeedsLease",
		original:    `(state.IsLimitEnforced() || state.GetArbiterRecord() == nil)`,
		replacement: `state.IsLimitEnforced()`,
	},
	{
		name: "P10 a disk from before the migration waits for no observer", test: "TestSnapshotFromBeforeVersion4IsNoticed",
		original:    `if g.isUnstamped() && g.isMigrated(state) {`,
		replacement: `if false {`,
	},
	{
		name: "P11 a consumer without fingerprints passes two requests with one ID", test: "TestConsumerWithoutFingerprintsStopsBeforeRequestsWithOneID",
		original:    `if isIDReused && !m.request.AcceptsFingerprints {`,
		replacement: `if isIDReused && false {`,
	},
	{
		name: "A1 a site lifts its limit on its own vote", test: "TestAutoSuspensionNeedsVoteOfWitness",
		original:    `case t.isAuthorized(recordLiftedLimit):`,
		replacement: `case t.getProposal() != nil:`,
	},
	{
		name: "A1 a site takes over without a second vote", test: "TestPromotionThroughWitnessWritesWithinFourSeconds",
		original:    `&& !t.getRecord().HasEnrolledWitness() && isLimitEnforced`,
		replacement: `&& isLimitEnforced`,
	},
	{
		name: "A1 a standby replaces a primary that needs no lease", test: "TestPromotionWithoutWitnessNeedsOverrideUnlessPrimaryNeedsLease",
		original:    `&& isLimitEnforced &&`,
		replacement: `&& (isLimitEnforced || t.Cut > 0) &&`,
	},
	{
		name: "P10 no node forwards around a failed link", test: "TestEveryNodeCommitsWithFailedLinks",
		original:    `p.intermediate = d.selectIntermediate(p)`,
		replacement: ``,
	},
	{
		name: "A1 a standby takes a withdrawn handover", test: "TestStandbyTakesNoWithdrawnHandover",
		original:    `&& fence.Id != t.getRecord().GetCancelledHandover() && !t.mayRemoteFenceHaveEnded()`,
		replacement: ``,
	},
	{
		name: "A1 an override survives a restart of its site", test: "TestOverrideLastsWhileOneOfItsProcessesRuns",
		original:    `case !slices.ContainsFunc(t.Nodes.Live, isFromOverride):`,
		replacement: `case !slices.ContainsFunc(t.Nodes.Live, isFromOverride) && t.Cut == 1:`,
	},
	{
		name: "A1 an override replaces a primary that is heard", test: "TestOverrideReplacesNoPrimaryThatIsHeard",
		original:    `timing.ProcedureReadinessTimeout && t.Remote.GetRole() != wire.Role_ROLE_PRIMARY`,
		replacement: `timing.ProcedureReadinessTimeout`,
	},
	{
		name: "A1 a promotion outlasts the other site's decision", test: "TestSlowPromotionFailsAfterSuspension",
		original:    `case hasRemoteContinued || hasRemoteResumed:`,
		replacement: `case hasRemoteContinued && false || hasRemoteResumed:`,
	},
	{
		name: "A1 a promotion outlasts a restart of its site", test: "TestAbandonedPromotionReplacesNoPrimary",
		original:    `case leadershipID != t.LeadershipID:`,
		replacement: `case false:`,
	},
	{
		name: "A1 a promotion outlasts the silence of the arbiters", test: "TestAbandonedPromotionReplacesNoPrimary",
		original:    `|| t.state.Arbitration.PromotionLeadershipId != 0`,
		replacement: `|| false`,
	},
	{
		name: "A2 a site adopts the record of any witness disk", test: "TestUnusedClaimOnWitnessDiskFencesNoPrimary",
		original:    `&& t.mayLearnFromWitness()`,
		replacement: `&& true`,
	},
	{
		name: "A2 a stored record blocks the witness's enrollment", test: "TestWitnessDiskOfEarlierSitesFencesNoPrimary",
		original:    `if isFirstEnrollment ||`,
		replacement: `if isFirstEnrollment && false ||`,
	},
	{
		name: "A2 a restarted witness trusts its disk", test: "TestRestartedWitnessEnablesNoSecondPrimary",
		original:    `a.record.GetWitnessSession() == a.session`,
		replacement: `a.record.HasEnrolledWitness()`,
	},
	{
		name: "A3 a lifted limit needs no lease", test: "TestIsolatedPrimaryWithLiftedLimitServesNoStaleRead",
		original:    `g.site.RequiresReadLease() || g.site.GetArbiterRecord() != nil`,
		replacement: `g.site.RequiresReadLease()`,
	},
	{
		name: "A3 a promotion ignores the witness's grants", test: "TestPromotionWaitsForLeaseOfWitness",
		original:    `min(t.LeaseGrantAge, time.Duration(witness.ReplacedGrantAgeMs)*time.Millisecond)`,
		replacement: `time.Hour`,
	},
	{
		name: "A3 a gateway keeps a long lease after an enrollment", test: "TestGatewayThatMissedEnrollmentKeepsNoLongLease",
		original:    `|| leader.HasShortLease && !f.site.HasShortLease()`,
		replacement: ``,
	},
	{
		name: "A4 a waived lease survives a restart of the site", test: "TestRestartedPrimaryWithLiftedLimitAwaitsArbiter",
		original:    `slices.Contains(site.ContinuousProcessIds, node.ProcessId)`,
		replacement: `node != nil`,
	},
	{
		name: "P4 a promoted site writes before the read lease has expired", test: "TestCutOffPrimaryServesNoStaleRead",
		original:    `t.beginLeaseWait(leaseWait)`,
		replacement: `t.beginLeaseWait(leaseWait / 2)`,
	},
	{
		name: "P7 a removed node records a suspension", test: "TestLocalRecordNeedsHalfOfEveryVoterSet",
		original:    `voterSets: [][]uint32{announcement.ControlVoters},`,
		replacement: ``,
	},
	{
		name: "P10 a node that cannot send to the other site keeps its leaderships", test: "TestNodeThatCannotSendToOtherSiteHandsOver",
		original:    `a.checkContact(from)`,
		replacement: `a.detector.RecordOtherSite()`,
	},
	{
		name: "P4 the bypass ignores the read lease", test: "TestLeaseIsComparedWithArrivalTime",
		original:    `|| int64(arrivalTime) >= view.leaseExpiry.Load()`,
		replacement: ``,
	},
	{
		name: "P4 a promotion ignores another node's grants", test: "TestPromotionWaitsForLeaseOfAnotherNode",
		original:    `l.leaseTimes.lastGrant, l.leases.lastReportedGrant)`,
		replacement: `l.leaseTimes.lastGrant)`,
	},
	{
		name: "P4 any standby node grants a read lease", test: "TestDeposedLeaderOfStandbyGrantsNoLease",
		original:    `case a.isNeededForPromotion():`,
		replacement: `case true:`,
	},
	{
		name: "P4 a gateway relies on an outdated lifted limit", test: "TestCallUnderOutdatedExemptionWaitsForState",
		original:    `|| leader.RequiresReadLease && !f.site.RequiresReadLease()`,
		replacement: ``,
	},
	{
		name: "P8 a removal gives up unexported commits", test: "TestRemovalGivesUpUnexportedCommitsOnlyWithForce",
		original:    `len(named) > 0 && len(shards) > 0 && !request.Force`,
		replacement: `len(named) > 0 && len(shards) < 0`,
	},
	{
		name: "P1 a promoted site needs only its own replica count", test: "TestPromotedSiteGrowsAndSurvivesDiskLoss",
		original:    `t.beginRedundancyWait(requiredCount)`,
		replacement: `t.beginRedundancyWait(0 * requiredCount)`,
	},
	{
		name: "P1 a majority of the old primary's count ends the wait", test: "TestTwoReplicasDoNotReplaceThree",
		original:    `&& t.state.ReplicaCount >= t.state.RequiredReplicaCount`,
		replacement: ``,
	},
	{
		name: "P1 a growing site ignores the voters that it has not placed yet", test: "TestGrowingSiteRefusesWritesUntilThirdVoter",
		original:    `replicaCount = max(replicaCount, int(m.state.RequiredReplicaCount))`,
		replacement: ``,
	},
	{
		name: "C9 a value failure is reported before the reads are validated", test: "TestValueFailureIsFinalOnlyAfterValidReads",
		original:    `p.hasReads && p.shard != t.failure.shard`,
		replacement: `false`,
	},
	{
		name: "C9 a value failure is reported without a check of the other shards", test: "TestEarlierConditionIsCheckedAtTimestampOfFailure",
		original:    `case t.isFailureSelfContained():`,
		replacement: `case true:`,
	},
	{
		name: "C9 a check ignores undecided writes", test: "TestCheckWaitsForEarlierVoteAndPrecedesLaterOnes",
		original:    `rd.findCheckedWriter(t); found`,
		replacement: `rd.findCheckedWriter(t); found && false`,
	},
	{
		name: "C9 a check sees the latest rows", test: "TestCheckSeesOnlyCommitsUpToItsTimestamp",
		original:    `locks.NewTable[*transaction](), at: rd.at}`,
		replacement: `locks.NewTable[*transaction](), at: rd.at + 1<<32}`,
	},
	{
		name: "C9 a write votes below the refusal that has released its key", test: "TestWriteAfterAbortVotesAboveRefusalOfOtherShard",
		original:    `l.maxTimestamp = max(l.maxTimestamp, kv.Timestamp(request.RefusalTimestamp))`,
		replacement: ``,
	},
	{
		name: "T1 join the fetch in flight", test: "TestSeeds",
		original:    `f.requested = f.started + 1`,
		replacement: `f.requested = f.finished + 1`,
	},
	{
		name: "T1 trust the sequencer without a majority", test: "TestFetchNeedsMajorityWithoutHigherTerm",
		original:    `> len(leader.Voters)/2`,
		replacement: `> 0`,
	},
	{
		name: "T1 a late prepare has an old epoch", test: "TestOnlyLatePreparesWaitForFreshEpoch",
		original:    `prepare.StartTimestamp = uint64(epoch.Timestamp())`,
		replacement: ``,
	},
	{
		name: "T1 each gateway chooses its own late participant", test: "TestOnlyLatePreparesWaitForFreshEpoch",
		original: `call.timestamp = s.epochs.newest.Timestamp()`,
		replacement: `call.timestamp = s.epochs.newest.Timestamp()
			for index, all := 0, commit.transaction.participants; len(commit.transaction.elements) == 0 && index < len(all); index++ {
				all[index].isLate = index == int(s.node)%len(all)
			}`,
	},
	{
		name: "P2 a repeatable commit is reported as aborted without a resolution", test: "TestRepeatableCommitOfEarlierTimelineGetsFinalAnswer",
		original:    `len(operation.transaction.participants) == 0`,
		replacement: `true`,
	},
	{
		name: "P7 a standby ignores the announcement of a suspension", test: "TestAnnouncedSuspensionOpensLossWindow",
		original:    `remote.GetAnnouncementId() != 0 ||`,
		replacement: ``,
	},
	{
		name: "P7 a new control leader trusts the primary's last summary", test: "TestStandbyThatStartedDuringSilenceReportsOpenEnd",
		original:    `t.state.NoticeLeadershipId != t.LeadershipID`,
		replacement: `false`,
	},
	{
		name: "P7 a control leader outlasts a record by half of its voters", test: "TestRecordWithoutControlLeaderEndsItsLeadership",
		original:    `g.replica.EndTerm()`,
		replacement: ``,
	},
	{
		name: "P7 a loss window ends by the standby's clock", test: "TestWindowOfRestoredStandbyIgnoresItsSlowClock",
		original:    `t.state.Remote.GetSuspension().GetKnownNoticeWallTime() + int64(wallTimeMargin)`,
		replacement: `t.WallTime.Add(-t.LeadershipTime).UnixNano()`,
	},
	{
		name: "P6 a replaced standby confirms the cut", test: "TestReplacedStandbyConfirmsNothing",
		original:    `return hasMemberAddress && attachment.InstanceId == 0`,
		replacement: `return true`,
	},
	{
		name: "P6 a replaced standby takes the change stream", test: "TestReplacedStandbyReceivesNoCommits",
		original:    `s.FindMember(cmp.Or(request.Subscriber, uint32(from))) == nil`,
		replacement: `cmp.Or(request.Subscriber, uint32(from)) == 0`,
	},
	{
		name: "P10 a restored node asks only its stored members", test: "TestRestoredFirstNodeWaitsForConfiguredNodes",
		original:    `a.host.SetUnlistedNodes(a.listUnlistedNodes())`,
		replacement: ``,
	},
	{
		name: "P10 an empty node asks only the initial members", test: "TestEmptyNodeWaitsForEveryPossibleMember",
		original:    `a.detector.SetPeers(a.listPossibleMembers(), a.state)`,
		replacement: ``,
	},
	{
		name: "P10 two sole voters campaign in one term", test: "TestOnlyASoleVoterSkipsTermsAfterItsLearnerDeposesIt",
		original:    `response.Term + m.random()%maxSkippedTermCount`,
		replacement: `response.Term`,
	},
	{
		name: "T6 a direct read needs no confirmation", test: "TestDirectReadNeedsNewerReportWithoutHigherTerm",
		original:    `count > len(response.Voters)/2`,
		replacement: `count > 0`,
	},
	{
		name: "T5 a bound scan names no leader", test: "TestBoundScanContinuesOnlyAtItsLeader",
		original:    `cmp.Or(scan.binding, point.Binding)`,
		replacement: `cmp.Or(point.Binding)`,
	},
	{
		name: "C8 one copy proves a relayed read", test: "TestRelayedReadNeedsSyncedEntryOnMajority",
		original:    `2*copyCount > len(response.Voters)`,
		replacement: `copyCount > 0`,
	},
	{
		name: "C8 a voter relays without the entry", test: "TestRelayedReadNeedsSyncedEntryOnMajority",
		original:    `err == nil && entryTerm == term &&`,
		replacement: `(err != nil || entryTerm == term) &&`,
	},
	{
		name: "C8 the appender relays for a deposed leader", test: "TestAppenderRelaysOnlyForItsSyncedEntries",
		original:    `&& tail.state.Term == relay.Response.Term`,
		replacement: ``,
	},
	{
		name: "C8 the leader answers before the commit", test: "TestRelayedReadNeedsSyncedEntryOnMajority",
		original:    `q.proposed[0].entryIndex <= applied`,
		replacement: `applied > 0`,
	},
	{
		name: "T1 a bypassed read names a fetch that has been sent", test: "TestBypassedReadNamesAFetchThatHasNotBeenSent",
		original:    `f.sharedStarted.Load() + 1`,
		replacement: `f.sharedStarted.Load()`,
	},
	{
		name: "T6 writes pass the barrier of a direct read", test: "TestWriteVotesAboveEpochOfDirectReadAndIsNotStarved",
		original:    `if len(barriers.list) == 0 {`,
		replacement: `if true {`,
	},
	{
		name: "T6 a commit does not wait for its read's epoch", test: "TestCommitOfOtherKeyVotesAboveEpochOfItsDirectRead",
		original:    `&& !isOwnFetchPending {`,
		replacement: `&& (isOwnFetchPending || true) {`,
	},
	{
		name: "T6 reads extend the barrier of a delayed commit", test: "TestLaterDirectReadWaitsBehindAnEarlyCommit",
		original:    `l.keys.Fill(&locks.Claim{Mutations: request.Mutations})`,
		replacement: `l.keys.Fill(&locks.Claim{})`,
	},
	{
		name: "T6 a commit is delayed without a limit", test: "TestEarlyCommitIsRefusedIfItsEpochNeverArrives",
		original:    `w.deliverEarlyPrepares(0)`,
		replacement: ``,
	},
	{
		name: "T6 a later fetch completes the read point", test: "TestSeeds",
		original:    `rd.result.Timestamp = uint64(timestamp)`,
		replacement: `rd.result.Timestamp = uint64(max(timestamp, l.getLatestFetch().timestamp))`,
	},
	{
		name: "T6 a condition fails without a fresh epoch", test: "TestFailedConditionAfterDirectReadOfOtherShardWaitsForFreshEpoch",
		original:    `t.request.PendingFetch != 0 && t.request.LeaderToken == 0`,
		replacement: `false`,
	},
	{
		name: "C3 a client is told of votes that have not arrived", test: "TestSeeds",
		original:    `if p.state != wire.TxnState_TXN_STATE_PREPARED { return }`,
		replacement: `if p.state == wire.TxnState_TXN_STATE_ABORTED { return }`,
	},
	{
		name: "P6 votes are reported beyond the lag limit", test: "TestLagLimitWithholdsVotesFromClient",
		original:    `g.admission.mayAcknowledge(kv.MaxTimestamp)`,
		replacement: `true`,
	},
	{
		name: "P7 the loss window ignores an announced automatic suspension", test: "TestAnnouncedAutoSuspensionOpensLossWindow",
		original:    `t.state.Remote.GetLagLimit().GetAutoSuspensionAnnounced()`,
		replacement: `false`,
	},
	{
		name: "F1 a window passes a shard that has not answered", test: "TestChangeFeeds",
		original:    `min(end.Timestamp, spanEnd), end.Proof+incarnation`,
		replacement: `min(end.Timestamp, max(spanEnd, f.fetchers[0].fetched)), end.Proof+incarnation`,
	},
	{
		name: "F1 a seek point ignores the prepares before it", test: "TestReplayFromEverySeekPointHasTheReplicasCommits",
		original:    `if index.lastMissedVote != 0 {`,
		replacement: `if false {`,
	},
	{
		name: "F1 a replay applies overridden votes", test: "TestReplayFromEverySeekPointHasTheReplicasCommits",
		original:    `return Status{}, !s.isOverridden(vote)`,
		replacement: `return Status{}, true`,
	},
	{
		name: "F1 a replay delivers commits that a later fork removes", test: "TestReplayFromEverySeekPointHasTheReplicasCommits",
		original:    `return min(r.state.applied, r.getNextFork())`,
		replacement: `return r.state.applied`,
	},
	{
		name: "F2 a feed does not wait for the standby", test: "TestFeedWaitsForStandbyUnlessLimitIsLifted",
		original:    `v.site.GetLimitPolicy().GetFrontier(v.progress)`,
		replacement: `kv.MaxTimestamp`,
	},
	{
		name: "F3 a token above a fork is accepted", test: "TestTokenMustBelongToSitesHistory",
		original:    `mayHaveLostCommits && !s.isUpperBound || s.isPartial()`,
		replacement: `mayHaveLostCommits && false`,
	},
	{
		name: "F3 a token of another history is accepted", test: "TestTokenMustBelongToSitesHistory",
		original:    `!f.start.IsProvenBy(window.Start.Proof)`,
		replacement: `false`,
	},
	{
		name: "F3 a superseded primary refuses a later token", test: "TestPrimaryWithLiftedLimitRefusesUnknownTimelineOnlyWithProofFromStandby",
		original:    `if !v.site.HasOtherSite() {`,
		replacement: `if kv.Timestamp(v.progress.GetWatermark()).Epoch() >= epoch {`,
	},
	{
		name: "F3 one replica's short log expires a token", test: "TestChangeFeeds",
		original:    `f.selector.expiredCount > 0 && len(undecided) == 0`,
		replacement: `f.selector.expiredCount > 0`,
	},
	{
		name: "F3 a feed continues on a replica of another history", test: "TestFeedSkipsReplicasThatAreSilentOrOfAnotherHistory",
		original:    `reply.PreviousIncarnation != f.incarnation`,
		replacement: `false`,
	},
	{
		name: "F3 a client merges the streams of two histories", test: "TestStreamsOfDifferentHistoriesAreNotMerged",
		original:    `|| partition.position.Proof != slowest.position.Proof`,
		replacement: ``,
	},
	{
		name: "F3 the other site fills a gap with another history", test: "TestOtherSiteFillsGapOnlyWithSameHistory",
		original:    `&& reply.Incarnation == f.gap.Incarnation`,
		replacement: ``,
	},
	{
		name: "H1 incarnations are not random", test: "TestLostHistory",
		original:    `Id: s.env.Random() | 1, Site:`,
		replacement: `Id: 1, Site:`,
	},
	{
		name: "H2 a deposed leader reports lost history", test: "TestDeposedLeaderReportsNoLoss",
		original:    `c.lossRound > c.leadership.ConfirmedRound()`,
		replacement: `false`,
	},
	{
		name: "H3 an unchecked site ships", test: "TestPrimaryShipsNothingUntilAllShardsHaveCheckedTheStandby",
		original:    `return s.isSiteUnchecked() ||`,
		replacement: `return s.getProgress() == nil ||`,
	},
	{
		name: "H3 a started node ships at once", test: "TestPrimaryShipsNothingUntilAllShardsHaveCheckedTheStandby",
		original:    `|| s.getProgress().IsProcessUnchecked`,
		replacement: ``,
	},
	{
		name: "H3 a site ships after it has lost history", test: "TestPrimaryShipsNothingUntilAllShardsHaveCheckedTheStandby",
		original:    `|| s.site.Fence.GetCause() == wire.Fence_LOST_HISTORY`,
		replacement: ``,
	},
	{
		name: "H3 a running node ships beside an unchecked majority", test: "TestNoNodeShipsWhileTheMajorityOfAShardIsUnchecked",
		original:    `!n.isProcessChecked || n.hasUncheckedMajority`,
		replacement: `!n.isProcessChecked`,
	},
	{
		name: "H2 a staged refill is not checked", test: "TestStagedRefillOfALostHistoryIsReported",
		original:    `{ r.refillHistory = history }`,
		replacement: `{}`,
	},
	{
		name: "H3 an outdated check counts", test: "TestStartedNodeShipsOnlyAfterAllShardsHaveAnsweredANewChallenge",
		original:    `report.HistoryChallenge == entry.challenge`,
		replacement: `report.HistoryChallenge != 0`,
	},
	{
		name: "H3 a started node causes no challenge", test: "TestStartedNodeShipsOnlyAfterAllShardsHaveAnsweredANewChallenge",
		original:    `a.leader.monitor.renewHistoryChallenge()`,
		replacement: ``,
	},
	{
		name: "H3 a leader uses a token without a commit", test: "TestLeaderOfALostHistoryNeitherAnswersAChallengeNorShips",
		original:    `return l.raft.AppliedIndex() >= index`,
		replacement: `return true`,
	},
	{
		name: "H3 a standby accepts any token", test: "TestReceiverRejectsTheTokenThatItHasReplaced",
		original:    `|| batch.NextFencingToken == t.current`,
		replacement: `|| true`,
	},
	{
		name: "H3 a deposed standby leader answers a challenge", test: "TestTokenIsAnnouncedByAConfirmedLeaderWithAllEarlierBatches",
		original:    `|| t.round > t.leadership.ConfirmedRound()`,
		replacement: ``,
	},
	{
		name: "H4 a row diff trusts timestamps", test: "TestDiffReplacesRowsAboveLimitedCommonTimestamp",
		original:    `{ i.since = min(i.since, limit) }`,
		replacement: `{}`,
	},
	{
		name: "H4 diverged commits count as part of the timeline", test: "TestLostHistory/reinitialized_site",
		original:    `!lost.Diverged && failover.IsInHistory`,
		replacement: `failover.IsInHistory`,
	},
	{
		name: "H4 diverged rows are not exported", test: "TestLostHistory/reinitialized_site",
		original:    `s.staleness.LostTimeline, s.staleness.IsDiverged = rollback.Timeline, true`,
		replacement: ``,
	},
	{
		name: "H4 shared commits are exported", test: "TestExportAfterRepeatedRollback",
		original:    `return incarnation.ContainsCommit(rollback.SharedCommits, commit)`,
		replacement: `return false`,
	},
	{
		name: "H4 the earlier branch counts as restored", test: "TestRollbackFindsTheRestoredSiteAfterAnElectionInBothHistories",
		original:    `primary.first != nil && primary.first.Site == standbySite`,
		replacement: `false`,
	},
	{
		name: "H4 an inherited prepare is exported", test: "TestRollbackOmitsAPrepareThatBothHistoriesCommitted",
		original:    `|| isInherited ||`,
		replacement: `|| isInherited && false ||`,
	},
	{
		name: "H4 a checkpoint passes a rollback", test: "TestCheckpointStepsEndAtARollback",
		original:    `c.state.GetRollbackCount() == rollbackCount`,
		replacement: `rollbackCount >= 0`,
	},
	{
		name: "H6 replicas keep different unlogged commits", test: "TestFollowerDropsTheUnloggedCommitsThatItsLeaderLacks",
		original:    `if s.differsFromLeader(next) {`,
		replacement: `if false {`,
	},
	{
		name: "H8 a shard ships an unchecked decision", test: "TestUncheckedDecisionIsShippedOnlyAfterChallenge",
		original:    `|| s.state.GetUncheckedEpoch() != 0`,
		replacement: ``,
	},
	{
		name: "T7 the sequencer ignores the epochs of the shards", test: "TestRolledBackSequencerSkipsTimestampsOfShards",
		original:    `view.sequencer.RaiseFloor(kv.Epoch(request.UsedEpoch))`,
		replacement: ``,
	},
	{
		name: "H11 a replica answers without its history lease", test: "TestDivergedReplicaAnswersNothingFromLostHistory",
		original:    `return now < m.lease.expiry && !m.hasDiverged,`,
		replacement: `return true,`,
	},
	{
		name: "H9 a diverged replica is deleted at once", test: "TestIntactReplicaExportsItsCommitsBeforeItsRebuild",
		original:    `r.raft.MayHoldOtherHistory() && r.mayExportDiverged()`,
		replacement: `false`,
	},
	{
		name: "H7 a recovered shard serves", test: "TestRecoveredShardAnswersNothingUntilAForkBelowItsLoss",
		original:    `(s.host.HasUncheckedRestore() || r.state.IsRecovered())`,
		replacement: `s.host.HasUncheckedRestore()`,
	},
	{
		name: "H7 a recovered shard aborts a vote that it has lost", test: "TestRecoveredShardAnswersNothingUntilAForkBelowItsLoss",
		original:    `l.mayHaveLostVotes() && (isUnknown`,
		replacement: `l.mayHaveLostVotes() && (false`,
	},
	{
		name: "H7 any fork ends a recovery", test: "TestRecoveredShardAnswersNothingUntilAForkBelowItsLoss",
		original:    `(isWhole || mode.KeepsPartialTransactions)`,
		replacement: `(isWhole || true)`,
	},
	{
		name: "C10 a suspension after a restart keeps the timeline", test: "TestRepeatedCommitAfterRollbackTakesEffectOnce",
		original:    `&& enablesWrites && mayBeRolledBack {`,
		replacement: `&& enablesWrites && mayBeRolledBack && false {`,
	},
	{
		name: "C10 restored disks keep the timeline", test: "TestRestoredPrimaryCommitsNoEarlierID",
		original:    `if t.waiveRestoreChecks(); isDiscontinuity {`,
		replacement: `if t.waiveRestoreChecks(); false {`,
	},
	{
		name: "P2 a detached site ignores differing cross-shard commits", test: "TestDetachedSites",
		original:    `if wholeUpTo < cut {`,
		replacement: `if false {`,
	},
	{
		name: "P2 a detached site ignores tables past its cut", test: "TestDetachedSites",
		original:    `if source.Floor > cut {`,
		replacement: `if false {`,
	},
	{
		name: "P8 a detached site drops the commits above its cut", test: "TestDetachedSites",
		original:    `s.saveCommits(s.store.Rollback(end), cause)`,
		replacement: `s.saveCommits(s.store.Rollback(end)[:0], cause)`,
	},
	{
		name: "H7 a survivor trusts its own close record", test: "TestRecoveryDistrustsUncommittedCloseOfDeposedLeader",
		original:    `record.BlockingVoter != 0 && last.LeaderNode != 0`,
		replacement: `last.LeaderNode != 0`,
	},
	{
		name: "H7 a follower trusts the end of its log", test: "TestRecoveryDistrustsUncommittedEntriesOfFollower",
		original:    `LastCommittedVote: uint64(s.GetLastVote())`,
		replacement: `LastCommittedVote: uint64(kv.MaxTimestamp)`,
	},
	{
		name: "H7 the shards fork above a recovered one", test: "TestRecoveryForksAtOrAboveConfirmedCut",
		original:    `return min(s.ResolvedTimestamp, s.Recovered.CompleteUpTo)`,
		replacement: `return s.ResolvedTimestamp`,
	},
	{
		name: "H7 a recovery forks below the standby's cut", test: "TestRecoveryFetchesTransactionThatTheSurvivorLacks",
		original:    `return kv.Timestamp(hold.Cut), nil`,
		replacement: `return 0, nil`,
	},
	{
		name: "H7 a recovery drops the fetched commits", test: "TestRecoveryFetchesTransactionThatTheSurvivorLacks",
		original:    `due, _ := splitCommits(commits, upTo)`,
		replacement: `due, _ := splitCommits(commits, after)`,
	},
	{
		name: "H7 a primary that has lost history is promoted", test: "TestPrimaryThatHasLostHistoryIsNotPromoted",
		original:    `case hasLostHistoryFence(t.state):`,
		replacement: `case false:`,
	},
	{
		name: "H7 a restored standby needs no recheck", test: "TestRestoredStandbyIsPromotedOnlyAfterItsRecheck",
		original:    `a.hasRegainedCut() &&`,
		replacement: ``,
	},
	{
		name: "H7 a standby ignores the primary's confirmed cut", test: "TestStandbyRemembersCutThatItHasLost",
		original:    `max(t.Cut, t.PrimaryCut,`,
		replacement: `max(t.Cut,`,
	},
	{
		name: "H7 a standby trusts the cut of its minority", test: "TestStandbyMinorityThatMissedTheCutIsNotPromoted",
		original:    `case t.state.HasRecoveredControlGroup:`,
		replacement: `case false:`,
	},
	{
		name: "H7 a recovery does not wait for the lease of the given-up nodes", test: "TestRecoveryOfRunningMajorityLeavesOneHistory",
		original:    `max(t.computeLeaseWait(), t.computeOwnLeaseWait())`,
		replacement: `t.computeLeaseWait()`,
	},
	{
		name: "H7 an order gives up running nodes", test: "TestOrderOmitsRunningVoters",
		original:    `return a.detector.HasAnswered(kv.NodeID(node))`,
		replacement: `return false && a.detector.HasAnswered(kv.NodeID(node))`,
	},
	{
		name: "H7 the shards fork below their tables", test: "TestRecoveryRefusesToKeepPartialTransaction",
		original:    `case t.Rollback.Floor > fork:`,
		replacement: `case false:`,
	},
	{
		name: "H6 a leader votes below its checkpoint", test: "TestLeaderVotesAboveItsUnloggedCheckpoint",
		original:    `local.state.LastCommit(), local.state.GetUnloggedCheckpoint())`,
		replacement: `local.state.LastCommit())`,
	},
	{
		name: "P10 a majority discards its history", test: "TestShardThatMovedInALostHistoryKeepsBothMajorities",
		original:    `if !v.isMajority(possibleHolders) {`,
		replacement: `if true {`,
	},
	{
		name: "P10 an unknown history counts as equal", test: "TestMajorityKeepsItsRowsAgainstALogThatIsTooLongToCompare",
		original:    `!isDivergent && containsEntry(position, entry)`,
		replacement: `!isDivergent`,
	},
	{
		name: "P10 a shared term counts as a shared history", test: "TestHistoriesWithASharedTermDivergeEarlier",
		original:    `|| haveDifferentTermEnds(left, right)`,
		replacement: ``,
	},
	{
		name: "P10 a starting replica counts for the returning one", test: "TestScripts",
		original:    `report.From != voter && hasDivergentTail`,
		replacement: `false && hasDivergentTail`,
	},
	{
		name: "P10 a returning replica overrides a rolled-back majority", test: "TestScripts",
		original:    `if !c.isMajority(len(c.divergentVoters) + len(undecided)) {`,
		replacement: `if true {`,
	},
	{
		name: "P10 compacted logs are not compared", test: "TestAreDivergent",
		original:    `next.Term != position.Term && position.Index != 0`,
		replacement: `false`,
	},
	{
		name: "P8 an entry is applied twice", test: "TestReconciliationApply",
		original:    `Conditions: []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: mark}, {Kind: pb.Condition_ABSENT, Key: requestMark}},`,
		replacement: ``,
	},
	{
		name: "P8 an earlier apply counts as a change", test: "TestReconciliationApply",
		original:    `case lastWrite.version <= state.receipt.getApplyVersion():`,
		replacement: `case false:`,
	},
	{
		name: "P8 an apply ignores a concurrent successor", test: "TestApplyThatRacesWithItsSuccessorIsRefused",
		original:    `requireVersion(commit, key, r.rowVersion)`,
		replacement: ``,
	},
	{
		name: "P8 a receipt of deployment version 2 is ignored", test: "TestReceiptsOfDeploymentVersion2AreRead",
		original:    `case lastWrite == state.forkReceipt:`,
		replacement: `case false:`,
	},
	{
		name: "P8 an abandoned sibling is ordered by its timestamps", test: "TestEntryOfAbandonedSiblingPrecedesLaterLossesOfKeptTimeline",
		original:    `epoch = min(epoch, fork.Epoch()+epochGap-epochStripeSize)`,
		replacement: `_ = fork`,
	},
	{
		name: "P8 restores are not counted", test: "TestEntriesOfSuccessiveDeploymentsKeepTheirOrder",
		original:    `0, restoreCount+1, fork`,
		replacement: `0, min(restoreCount, 1), fork`,
	},
	{
		name: "P8 a restored entry's write counts as a change", test: "TestWriteOfRestoredEntryIsAChangeOnlyWithoutTombstones",
		original:    `state.tombstoneStart != 0`,
		replacement: `false`,
	},
	{
		name: "P8 an apply without a receipt has no position", test: "TestEntryIsRefusedBehindOneThatWasAppliedWithoutReceipt",
		original:    `err = p.recordMissingPositions(ctx, index.Groups)`,
		replacement: `err = nil`,
	},
	{
		name: "P8 clients starve an apply", test: "TestClientsCannotStarveApplyOfManyKeys",
		original:    `id, request, attempt > 1)`,
		replacement: `id, request, false)`,
	},
	{
		name: "P8 an apply precedes the merge of a lost dismissal", test: "TestEntryOfEarlierForkNeedsOverwriteWhileDismissalsMayBeMissing",
		original:    `entry.ForkTimestamp < p.unconfirmedFork`,
		replacement: `false`,
	},
	{
		name: "H12 a leader ignores another digest", test: "TestPrimaryResumedFromMemorySnapshotDetectsLostHistory",
		original:    `if standbyDigest == 0 ||`,
		replacement: `if true ||`,
	},
	{
		name: "H12 a standby accepts a batch after another digest", test: "TestStandbyRefusesBatchOfResumedPrimary",
		original:    `if !r.checkDigest(batch) {`,
		replacement: `if false {`,
	},
	{
		name: "H12 a fork keeps no digest", test: "TestResumedPrimaryExportsItsCommitBelowTheFork",
		original:    `s.digests.fixed = forkDigest`,
		replacement: `_ = forkDigest`,
	},
	{
		name: "P8 a transaction stays two entries", test: "TestUndecidedPartJoinsTheEntryOfItsCommit",
		original:    `case isDecided(id, entry):`,
		replacement: `case false && isDecided(id, entry):`,
	},
	{
		name: "P8 an entry names the last abandoned timeline", test: "TestEntryNamesItsOwnOfSeveralAbandonedTimelines",
		original:    `wire.ListDescendants(abandoned, holder)`,
		replacement: `wire.ListDescendants(nil, holder)`,
	},
	{
		name: "P8 a lost dismissal is dropped", test: "TestLostDismissalIsMergedAndLostApplyIsNot",
		original:    `isMerged = bytes.Equal(value,`,
		replacement: `isMerged = false && bytes.Equal(value,`,
	},
	{
		name: "P1 the encoder is trusted", test: "TestSeeds",
		original:    `err == nil && bytes.Equal(b.Decoded, data)`,
		replacement: `err == nil || bytes.Equal(b.Decoded, data)`,
	},
	{
		name: "T2 reads do not raise max_ts", test: "TestSeeds",
		original:    `round, max(l.maxTimestamp, rd.at)`,
		replacement: `round, l.maxTimestamp`,
	},
	{
		name: "T2 decisions do not raise max_ts", test: "TestVoteIsAboveDecisionThatIsNotYetApplied",
		original:    `max(l.maxTimestamp, commitTimestamp)`,
		replacement: `l.maxTimestamp`,
	},
	{
		name: "T2 a new leader votes without a fresh epoch", test: "TestVoteIsAboveEveryReadEvenOnNewLeader",
		original:    `!ok || !l.hasFreshEpoch`,
		replacement: `!ok`,
	},
	{
		name: "T2 reads do not confirm the leadership", test: "TestDeposedLeaderServesNoRead",
		original:    `return q.round`,
		replacement: `return 0`,
	},
	{
		name: "T5 a bound read does not confirm the leadership", test: "TestDeposedLeaderAnswersNoBoundRead",
		original:    `return notice.round`,
		replacement: `return 0`,
	},
	{
		name: "T5 any leader accepts a bound read point", test: "TestOtherLeaderRefusesBoundReadPoint",
		original:    `token == 0 || token == l.token`,
		replacement: `true`,
	},
	{
		name: "C6 every bound read returns pending writes", test: "TestSeeds",
		original:    `!rd.request.ReadPendingWrites`,
		replacement: `false`,
	},
	{
		name: "C1 a timeout aborts", test: "TestSeeds",
		original:    `c.preparing.popExpired(now) {`,
		replacement: `c.preparing.popExpired(now) { c.decide(t, outcome{err: convertFailure(0, nil)}); continue`,
	},
	{
		name: "C1 a no vote is not replicated", test: "TestSeeds",
		original:    `l.appendRecords().AddDecision(t.id, 0)`,
		replacement: `l.transactions.ObserveStatus(t.id, l.state.GetStatus(t.id)); vote := l.transactions.newVote(t.id, t.fingerprint, l.state.GetStatus(t.id)); vote.State, vote.Failure, vote.Key = wire.TxnState_TXN_STATE_ABORTED, failure, key; l.env.Send(max(t.coordinator, 1), vote)`,
	},
	{
		name: "C3 a refusal is not recorded", test: "TestSeeds",
		original:    `s.outcomes.add(id, outcome{})`,
		replacement: ``,
	},
	{
		name: "C3 a vote is sent before it is applied", test: "TestSeeds",
		original:    `l.appendRecords().AddPrepare(`,
		replacement: `early := l.transactions.newVote(t.id, t.fingerprint, l.state.GetStatus(t.id)); early.State, early.Timestamp = wire.TxnState_TXN_STATE_PREPARED, uint64(vote); l.env.Send(t.coordinator, early); l.appendRecords().AddPrepare(`,
	},
	{
		name: "C4 a forgotten ID counts as new", test: "TestSeeds",
		original:    `id.Epoch().Timestamp() <= t.gcThreshold`,
		replacement: `false`,
	},
	{
		name: "C4 the GC threshold passes the watermark", test: "TestOutcomeIsKeptWhileAnotherShardHoldsBackTheWatermark",
		original:    `max(kv.Timestamp(limit), 1)-1`,
		replacement: `kv.Timestamp(limit)|kv.MaxTimestamp`,
	},
	{
		name: "S1 a checkpoint passes the confirmed cut", test: "TestCheckpointDoesNotPassTheConfirmedCut",
		original:    `policy.GetIrrevocableTimestamp(progress) } // getStreamLimit`,
		replacement: `kv.Timestamp(progress.GetWatermark()) } // getStreamLimit`,
	},
	{
		name: "S1 a read below the checkpoint succeeds", test: "TestOutcomesOutliveRestartUntilTheGCThreshold",
		original:    `if at < s.checkpointTimestamp { return nil, 0, Expired }`,
		replacement: `at = max(at, s.checkpointTimestamp)`,
	},
	{
		name: "S1 a validation below the checkpoint succeeds", test: "TestValidationBelowTheCheckpointExpires",
		original:    `start < store.CheckpointTimestamp()`,
		replacement: `false`,
	},
	{
		name: "S2 a checkpoint omits undecided prepares", test: "TestCheckpointKeepsOutcomesAndUndecidedPrepares",
		original:    `state.Prepares = append(state.Prepares, prepare.body)`,
		replacement: `_ = prepare`,
	},
	{
		name: "S2 a pinned checkpoint has the state from before a fork", test: "TestCheckpointBetweenMarksCrossesNoFork",
		original:    `m.state.Mode.Timeline == timeline`,
		replacement: `timeline != 0`,
	},
	{
		name: "S2 a checkpoint omits outcomes", test: "TestCheckpointKeepsOutcomesAndUndecidedPrepares",
		original:    `if len(journals) == 0 {`,
		replacement: `if true {`,
	},
	{
		name: "S2 replay repeats checkpointed mutations", test: "TestReplaySkipsCheckpointedCommit",
		original:    `if commit.Timestamp <= s.checkpointTimestamp {`,
		replacement: `if commit.Timestamp = max(commit.Timestamp, s.checkpointTimestamp+1); false {`,
	},
	{
		name: "P5 the resolved timestamp passes undecided prepares", test: "TestSeeds",
		original:    `resolved = min(resolved, oldest.Timestamp-1)`,
		replacement: ``,
	},
	{
		name: "P6 no lag check before an acknowledgment", test: "TestSeeds",
		original:    `return a.lag.isWithin(a.lag.limit, now) && a.isLimitStateCurrent(now)`,
		replacement: `return now >= 0`,
	},
	{
		name: "P7 a refill with other rows than the round's is installed", test: "TestRefillWithLaterRowsStartsNewRound",
		original:    `entry.RefillTimestamp == uint64(timestamp)`,
		replacement: `true`,
	},
	{
		name: "P7 a staged refill is not durable", test: "TestStagedRefillIsInstalledAfterRestartWithoutThePrimary",
		original:    `err = c.target.Retain(description)`,
		replacement: `_ = description`,
	},
	{
		name: "P10 a silent leaving node counts as lost", test: "TestSilenceOfLeavingNodeDoesNotReformItsShard",
		original:    `site.MembershipTarget.GetLost())`,
		replacement: `site.MembershipTarget.GetLeaving())`,
	},
	{
		name: "P10 a remembered cut checks a restored shard", test: "TestRememberedCutDoesNotCheckRestoredMajority",
		original:    `a.progress.Watermark != 0 && a.isCheckedByLeader()`,
		replacement: `a.progress.Watermark != 0`,
	},
	{
		name: "P10 a restored disk is trusted", test: "TestRestoredDiskDoesNotVoteUntilAllVotersAnswer",
		original:    `check: newStartupCheck(v, random(), isSuspect)`,
		replacement: `check: &startupCheck{nonce: random(), hasReports: true, membership: v.Applied.CloneVT()}`,
	},
	{
		name: "H7 a survivor exports its unreplicated votes as certain", test: "TestRecoveryExportsNoAbortedTransactionAsCommitted",
		original:    `cause.isUncertain = true`,
		replacement: `cause.isUncertain = false`,
	},
	{
		name: "H7 a survivor answers with its unreplicated votes", test: "TestRecoveryExportsNoAbortedTransactionAsCommitted",
		original:    ` || l.state.IsUncertain(status)`,
		replacement: ``,
	},
	{
		name: "H7 a timeout exports a resolvable prepare", test: "TestRecoveryExportsNoPrepareThatAnIntactShardLacks",
		original:    `hasResolvablePrepares() bool { return t.Shards.InDoubtCount > 0`,
		replacement: `hasResolvablePrepares() bool { return t.Shards.InDoubtCount > 0 && t.ProcedureTime < timing.RollbackResolutionTimeout`,
	},
	{
		name: "H7 a rejoin exports a resolvable prepare", test: "TestRejoinExportsNoPrepareThatAnIntactShardLacks",
		original:    ` && !t.hasResolvablePrepares()`,
		replacement: ``,
	},
	{
		name: "H7 a recovered shard forgets a vote that it has lost", test: "TestSlowRecoveryExportsPrepareOfIntactShard",
		original:    `l.isForking() || l.mayHaveLostVotes()`,
		replacement: `l.isForking()`,
	},
	{
		name: "P8 a kept vote is an entry", test: "TestRejoinExportsNoLonePrepareOfLiveTransaction",
		original:    `err == nil && hasKeptVote(chunk)`,
		replacement: `err != nil && hasKeptVote(chunk)`,
	},
	{
		name: "P8 rejoin --lost drops undecided prepares", test: "TestRejoinWithDestroyedShards",
		original:    `s.splitUncertainVotes(commits, true)`,
		replacement: `s.splitUncertainVotes(nil, true)`,
	},
	{
		name: "P10 a leadership never returns", test: "TestOverloadedSites",
		original:    `!m.site.load.mayReturnTo(m.getLoad(replicaID))`,
		replacement: `true`,
	},
	{
		name: "P8 lost batches are discarded before the standby has their rows", test: "TestLostBatchesAreKeptUntilTheStandbyHasTheirRows",
		original:    `if c.isInAllSites(s.barrier) {`,
		replacement: `if true {`,
	},
	{
		name: "P10 a vote in a known term is not persisted", test: "TestVoteInAKnownTermIsDurableBeforeItIsSent",
		original:    `|| previous.Vote != r.loggedState.Vote`,
		replacement: ``,
	},
	{
		name: "P10 a follower votes without its delegated entries", test: "TestVoteCountsDelegatedEntries",
		original:    `r.absorbBeforeMessage(message)`,
		replacement: `if message.Term == r.Term() { r.absorbBeforeMessage(message) }`,
	},
	{
		name: "P10 a delegation outlasts a vote", test: "TestVoteEndsDelegation",
		original:    `r.shared.appender.removeTail(r.group)`,
		replacement: ``,
	},
	{
		name: "P10 the appender accepts a gap", test: "TestAppenderLeavesDecisionsToRaft",
		original:    `request.Index == t.lastIndex &&`,
		replacement: `request.Index >= t.lastIndex &&`,
	},
	{
		name: "P10 a deposed leader gets an acknowledgment", test: "TestDeposedLeaderGetsNoAcknowledgmentOfAnOverwrittenEntry",
		original:    `isForDeposedLeader := message.Term < v.Term`,
		replacement: `isForDeposedLeader := false`,
	},
	{
		name: "P10 a rolled-back majority repeats a term", test: "TestMajorityThatWasRolledBackUnnoticedRepeatsNoTerm",
		original:    `max(check.term, v.Term) + m.random()%maxSkippedTermCount`,
		replacement: `max(check.term, v.Term)`,
	},
	{
		name: "P1 a compressed block is not verified", test: "TestEncoderFaultLosesNoData",
		original:    `err == nil && bytes.Equal(b.Decoded, data)`,
		replacement: `err == nil || bytes.Equal(b.Decoded, data)`,
	},
	{
		name: "Backup: a block is not compared with its input", test: "TestEncoderFaultFailsTheBackup",
		original:    `|| !bytes.Equal(w.decoded, data)`,
		replacement: ``,
	},
	{
		name: "Backup: a base needs no common timeline with its log", test: "TestSnapshotThatTheLogDoesNotContinueIsRefused",
		original:    `isPassed && last.End.Timeline != point.Timeline`,
		replacement: `false`,
	},
	{
		name: "Backup: a log segment claims a timestamp that is not resolved", test: "TestSegmentEndsBeforeTimestampThatSpansBatches",
		original:    `batch.Transactions[resolvedCount-1].Timestamp-1)`,
		replacement: `batch.Transactions[resolvedCount-1].Timestamp+1)`,
	},
	{
		name: "Backup: a resumed restore repeats its mutations", test: "TestRestoreResumesInTheLogAndRunsInParts",
		original:    `s.current.mutationCount < s.resumed.mutationCount`,
		replacement: `false`,
	},
	{
		name: "Backup: a segment needs no predecessor", test: "TestPausedWriterDoesNotContinueAtAnExpiredNumber",
		original:    `if header.Sequence > 1 { absentErr =`,
		replacement: `if true { return nil }; if header.Sequence > 1 { absentErr =`,
	},
	{
		name: "Backup: a segment may follow any other", test: "TestFilesOfAnotherBackupAreRefused",
		original:    `return h.PreviousDigest == previous.ComputeDigest()`,
		replacement: `return true`,
	},
	{
		name: "Backup: an unknown base is pruned", test: "TestPruneKeepsBasesThatItHasNotSeen",
		original:    `unfinishedMarkerName, 0, 1); errors.Is(err, fs.ErrNotExist) { return nil`,
		replacement: `unfinishedMarkerName, 0, 1); errors.Is(err, fs.ErrNotExist) { _ = err`,
	},
	{
		name: "S5 a checkpoint past the confirmed cut archives nothing", test: "TestLostCommitsOfLiftedLimitAreExportedWhole",
		original:    `return policy.GetIrrevocableTimestamp(s.getProgress())`,
		replacement: `return kv.MaxTimestamp`,
	},
	{
		name: "P10 a lifted limit waives the check of restored disks", test: "TestLiftedLimitAloneWaivesNoRestoredProcess",
		original:    `&& failover.IsRestoreWaived(state.WaivedProcessIds, processIDs)`,
		replacement: `&& (true || failover.IsRestoreWaived(state.WaivedProcessIds, processIDs))`,
	},
	{
		name: "S5 a stale replica deletes its archive", test: "TestArchivedCommitsAreExportedWhole",
		original:    `r.state.IsStale() || !r.store.CanShrinkArchive`,
		replacement: `!r.store.CanShrinkArchive`,
	},
	{
		name: "S5 a row diff copies no segment", test: "TestArchivedCommitsAreExportedWhole",
		original:    `case isLastMethod || i.reportReplaced != nil:`,
		replacement: `case isLastMethod || true:`,
	},
	{
		name: "S5 a full archive refuses the reconciliation log's commits", test: "TestFullArchiveBlocksNeitherRejoinNorReconciliation",
		original:    `err == nil || id.IsReserved() ||`,
		replacement: `err == nil ||`,
	},
	{
		name: "S5 a full archive refuses no write", test: "TestFullArchiveRefusesWritesUntilStandbyHasCaughtUp",
		original:    `progress.FullArchiveNode = uint32(l.fullArchiveNode)`,
		replacement: ``,
	},
	{
		name: "S5 a discarded archive never returns", test: "TestDiscardedArchiveReturnsWithNextSuspension",
		original:    `t.edit().DiscardedArchiveTimeline = 0`,
		replacement: ``,
	},
	{
		name: "P8 an export ignores the retained log", test: "TestCommitLostWithStandbyDiskIsExportedWhole",
		original:    `r.scratch); replay != nil {`,
		replacement: `r.scratch); replay != nil && false {`,
	},
	{
		name: "P8 a gap before the archive exports no rows", test: "TestArchiveWithLateStartIsExportedWithRows",
		original:    `if start > r.fork.Timestamp {`,
		replacement: `if start > kv.MaxTimestamp {`,
	},
	{
		name: "Backup: pruning relies on an unchecked base", test: "TestPruneReliesOnlyOnAnIntactBase",
		original:    `err := a.checkStored(ctx, a.Bases[index])`,
		replacement: `var err error`,
	},
	{
		name: "Backup: a timestamp of two histories selects the later", test: "TestTimestampOfTwoHistoriesIsRefused",
		original:    `len(covering) > 1 && point.Time.IsZero()`,
		replacement: `false`,
	},
	{
		name: "Backup: a timestamp of a pruned lost chain selects the later history", test: "TestTimestampOfALostChainIsRefusedAfterPruning",
		original:    `point.Timestamp <= lost.End`,
		replacement: `false`,
	},
	{
		name: "Backup: lost commits count as later changes", test: "TestUndoIgnoresCommitsThatAPromotionHasLost",
		original:    `last.Sequence, end.KeptUpTo`,
		replacement: `last.Sequence, math.MaxUint64`,
	},
	{
		name: "Backup: an undo ignores the log after its window", test: "TestUndoRevertsTheWindowAndSkipsLaterChanges",
		original:    `p.rows[index].isChangedLater = true`,
		replacement: `_ = index`,
	},
}
