package mutation

func init() { mutants = append(mutants, secondCommitMutants...) }

// secondCommitMutants each let a request take effect twice after an unnoticed revert.
var secondCommitMutants = []mutant{
	{
		name: "C2 a paused gateway repeats an expired prepare", test: "TestPausedGatewayRepeatsNoExpiredPrepare",
		original:    `e.sendDeadline != 0 && r.env.Now() >= e.sendDeadline`,
		replacement: `false`,
	},
	{
		name: "C10 a prepare outlasts its timeline", test: "TestNoLatePrepareFollowsContinuation",
		original:    `g.coordinator.replacePreparesWithQueries()`,
		replacement: ``,
	},
	{
		name: "C10 a shard votes on a prepare of another continuation", test: "TestShardIgnoresPrepareOfOtherContinuation",
		original:    `request.Continuation == wire.GetLastContinuation(l.site.GetTimelines()).GetId()`,
		replacement: `true`,
	},
	{
		name: "C10 a waiting prepare outlasts its continuation", test: "TestWaitingPrepareAbortsAfterContinuation",
		original:    `, !l.isOnContinuationOf(t.request)`,
		replacement: ``,
	},
	{
		name: "P8 both commits of one request are applied", test: "TestRequestThatCommittedInTwoHistoriesTakesEffectOnce",
		original:    `repairAll(ctx, log, groups, log.joinRequestEntries)`,
		replacement: `repairAll(ctx, log, groups[:0], log.joinRequestEntries)`,
	},
}
