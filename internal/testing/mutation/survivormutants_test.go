package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "P10 a restarted survivor distrusts its disk", test: "TestSurvivorThatRestartsDuringRecoveryKeepsItsVotes",
		original:    `hasRecovered && !isSurvivor`,
		replacement: `hasRecovered && (true || isSurvivor)`,
	}, mutant{
		name: "P10 a given-up node counts as a survivor", test: "TestOnlyRecordedSurvivorTrustsItsDisk",
		original:    ` && !slices.Contains(state.GivenUpNodes, uint32(node))`,
		replacement: ``,
	})
}
