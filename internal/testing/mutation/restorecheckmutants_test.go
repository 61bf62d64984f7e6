package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "H10 a restored voter counts as an empty disk", test: "TestRestoredMajorityOfFormerlyGivenUpNodesRefusesClients",
		original:    `if effects.ResumesVoter &&`,
		replacement: `if false &&`,
	}, mutant{
		name: "H10 a move forms a restored majority", test: "TestMoveWaitsOnlyIfItMayFormRestoredMajority",
		original:    `return v.isUncheckedNewNode(node) ||`,
		replacement: `return`,
	})
}
