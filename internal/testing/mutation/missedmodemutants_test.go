package mutation

func init() { mutants = append(mutants, missedModeMutants...) }

// missedModeMutants each let a returning replica skip its outage logs.
var missedModeMutants = []mutant{
	{
		name: "O7 a replica is forked and fenced in one step", test: "TestReplicaReadsOutageLogsDuringSecondFence",
		original:    `isFork && mode.Version > l.mode.Version+1 {`,
		replacement: `false {`,
	},
	{
		name: "O7 a replica keeps an outdated fence", test: "TestFencedReplicaReadsLaterOutageLogs",
		original:    `if l.needsUnfenceForOutageLogs() {`,
		replacement: `if false {`,
	},
	{
		name: "O7 a replica skips a timeline", test: "TestReplicaReadsOutageLogsOfThreeTimelines",
		original:    `l.findSkippedMode(l.mode); skipped != nil`,
		replacement: `l.findSkippedMode(l.mode); false`,
	},
	{
		name: "O7 a second fork renames the first timeline's logs", test: "TestReplicaReadsOutageLogsOfThreeTimelines",
		original:    `cmp.Or(log.FormerTimeline, l.state.Mode.Timeline)`,
		replacement: `cmp.Or(l.state.Mode.Timeline)`,
	},
}
