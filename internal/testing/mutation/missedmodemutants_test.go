package mutation

func init() { mutants = append(mutants, missedModeMutants...) }

// missedModeMutants each let a returning replica skip its outage logs.
var missedModeMutants = []mutant{
	{
		name: "O7 a replica is forked and fenced in one step", test: "TestReplicaReadsOutageLogsBetweenTwoRecoveries",
		original:    `if isFork && mode.Version > l.mode.Version+1 {`,
		replacement: `if false {`,
	},
	{
		name: "O7 a replica keeps an outdated fence", test: "TestFencedReplicaReadsLaterOutageLogs",
		original:    `if l.needsUnfenceForOutageLogs() {`,
		replacement: `if false {`,
	},
}
