package mutation

func init() { mutants = append(mutants, replacedSiteMutants...) }

// replacedSiteMutants each let a site give a final answer without proof that it is current.
var replacedSiteMutants = []mutant{
	{
		name: "P4 a repeat is acknowledged without a lease", test: "TestReplacedPrimaryAcknowledgesNoRepeat",
		original:    `r.acknowledgeUnderLease(response)`,
		replacement: `r.sendResponse(response)`,
	},
	{
		name: "P4 a repeat is acknowledged after a missed fence", test: "TestRepeatIsNotAcknowledgedAfterFence",
		original:    `result.isFromQuery && call.fetch == 0`,
		replacement: `result.isFromQuery && false`,
	},
	{
		name: "P4 a call starts without a recent fetch", test: "TestVoteFromBeforeMissedFenceAcknowledgesNoRepeat",
		original:    `call.arrivalTime < g.lease.getFetchExpiry() ||`,
		replacement: `true ||`,
	},
	{
		name: "P4 Resolve reports a commit without a recent fetch", test: "TestResolveReportsUnconfirmedCommitOnlyAfterRecentFetch",
		original:    `if needsFetch || !s.admission`,
		replacement: `if !s.admission`,
	},
	{
		name: "P4 the bypass stays open without a recent fetch", test: "TestCallAtEarlierReadPointIsRefusedAfterMissedFence",
		original:    `g.lease.getFetchExpiry(), g.admission.getExemptionEnd())`,
		replacement: `g.admission.getExemptionEnd())`,
	},
	{
		name: "P4 the fetch of a fenced sequencer counts as recent", test: "TestCallAtEarlierReadPointIsRefusedAfterMissedFence",
		original:    `if !g.epochs.isSequencerFenced {`,
		replacement: `if true {`,
	},
	{
		name: "P4 a fetch counts as recent from its response", test: "TestFetchFromBeforeMissedFenceStartsNoCall",
		original:    `g.resumeFetchWaiters(sample.time)`,
		replacement: `g.resumeFetchWaiters(g.env.Now())`,
	},
	{
		name: "P4 a promotion waits for no node of a fenced site", test: "TestPromotionWaitsForNodesThatMissedTheFence",
		original:    `return min(wait, fencedSiteWait)`,
		replacement: `return 0`,
	},
	{
		name: "P4 a late fence ends the wait at once", test: "TestLateFenceLeavesWaitForNodesThatMissedIt",
		original:    `= uint64(fencedSiteWait.Milliseconds()), 0`,
		replacement: `= 0, 0`,
	},
	{
		name: "P4 a fenced shard answers a repeated prepare", test: "TestFencedShardRefusesRepeatedPrepare",
		original:    `if l.isInRole(wire.Role_ROLE_PRIMARY) { l.repeatVote(`,
		replacement: `if true { l.repeatVote(`,
	},
	{
		name: "P6 a repeat is acknowledged beyond the lag limit", test: "TestRepeatIsAcknowledgedOnlyWithinLagLimit",
		original:    `case !r.admission.mayAcknowledge(kv.Timestamp(success.Commit.CommitTimestamp)):`,
		replacement: `case kv.Timestamp(success.Commit.CommitTimestamp) == 0:`,
	},
	{
		name: "A6 an earlier lease permits a final error", test: "TestReplacedPrimaryUnderLeaseGivesNoFinalError",
		original:    `l.grants.isMeasured && l.grants.samples[0].time > instant`,
		replacement: `instant < l.getExpiry()`,
	},
	{
		name: "A6 a replaced primary confirms a promotion", test: "TestSiblingTimelines",
		original:    `needsLease && !t.Arbiters.HasCurrentGrant`,
		replacement: `needsLease && false`,
	},
	{
		name: "A6 a grant from before the request confirms a promotion", test: "TestLeaseProbeNeedsGrantAfterRequest",
		original:    `p.isConfirmed && p.confirmedAt > instant`,
		replacement: `p.isConfirmed`,
	},
	{
		name: "A6 a promotion repeats an earlier result", test: "TestSiblingTimelines",
		original:    `return newSuccess("site %q is already the primary", t.state.Site), nil`,
		replacement: `return t.state.SiteProcedure.CloneVT(), nil`,
	},
	{
		name: "A6 a replaced primary attracts clients", test: "TestSiblingTimelines",
		original:    `g.getRole().IsPrimary() && refusals.Read != ""`,
		replacement: `g.site.IsAwaitingStandby()`,
	},
	{
		name: "P6 a replaced standby serves reads", test: "TestReplacedStandbyServesNoRead",
		original:    `state.Remote.GetDetachment() != nil || state.hasLeftRecord()`,
		replacement: `state.hasLeftRecord()`,
	},
	{
		name: "A7 a replaced standby ignores the witness", test: "TestStandbyLearnsOfItsReplacementFromWitness",
		original:    `nil || state.hasLeftRecord()`,
		replacement: `nil`,
	},
	{
		name: "C10 a standby's cut passes a restore that it does not know", test: "TestStandbyServesNoLostMinTimestampBeforeContinuation",
		original:    `isRestoreKnown := vector.Continuation == 0 ||`,
		replacement: `isRestoreKnown := true ||`,
	},
	{
		name: "A9 a withdrawn handover ends the fence of a promotion", test: "TestWithdrawnHandoverKeepsFenceOfPromotion",
		original:    `if t.state.Fence.PromotionId != 0 { t.fence(`,
		replacement: `if false { t.fence(`,
	},
	{
		name: "P11 an idle shard drops the times of other shards' commits", test: "TestIdleShardDropsOnlyWallTimesThatDateNoCommit",
		original:    `max(siteLastCommit, s.lastCommit)`,
		replacement: `s.lastCommit`,
	},
	{
		name: "a forgotten procedure request runs again", test: "TestForgottenRequestDoesNotRunAgain",
		original:    `known != nil && *known < state.ForgottenProcedureCount`,
		replacement: `known != nil && false`,
	},
	{
		name: "F3 an earlier proof holds above its interval", test: "TestTokenProvesForkBelowChangeOfLeader",
		original:    `earlierProof == proof && end >= position.Timestamp`,
		replacement: `earlierProof == proof && end > 0`,
	},
}
