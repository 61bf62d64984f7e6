package mutation

func init() { mutants = append(mutants, epochMutants...) }

// epochMutants each let a relay, or an answer from outside the agent's loop, return a stale or repeated epoch.
var epochMutants = []mutant{
	{
		name: "T1 a responder reports its old term after a vote", test: "TestResponderIsSilentOnceAHigherTermIsLogged",
		original:    `update.HardState.Term != v.term`,
		replacement: `false`,
	},
	{
		name: "T1 a responder issues epochs for an outdated state", test: "TestResponderIsSilentWhileAStateIsApplied",
		original:    `record.State != nil || record.MinStateVersion != 0`,
		replacement: `false`,
	},
	{
		name: "H11 a responder outlasts its history lease", test: "TestResponderIssuesDistinctEpochsWithoutTheAgent",
		original:    `now >= view.leaseExpiry`,
		replacement: `view.leaseExpiry == 0`,
	},
	{
		name: "T1 a relay answers a request with an earlier fetch", test: "TestRelayMergesLaterRequestsIntoItsNextFetch",
		original:    `answered := r.getFetch(number)`,
		replacement: `answered := r.getFetch(number); answered.requests = append(answered.requests, r.waiting...)`,
	},
	{
		name: "T1 a relay gives one epoch to several gateways", test: "TestSeedsWithEpochRelays",
		original:    `leader.Epoch + uint64(index)`,
		replacement: `leader.Epoch + uint64(0*index)`,
	},
	{
		name: "T7 a relay passes on an epoch that the gateway has used", test: "TestRelayOnOtherTimelinePassesOnNoUsedEpoch",
		original:    `waiter.UsedEpoch >= leader.Epoch`,
		replacement: `false`,
	},
}
