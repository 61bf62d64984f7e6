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
	}, mutant{
		name: "A10 a step of the control group omits its previous voters", test: "TestControlPlacementListsVotersThroughoutMove",
		original:    `(move.group != kv.ControlGroup || recordsControlVoters)`,
		replacement: `move.group != kv.ControlGroup`,
	}, mutant{
		name: "A10 the control group keeps unlisted voters", test: "TestControlPlacementListsVotersThroughoutMove",
		original:    `recordsControlVoters && move.hasUnlistedVoters() ||`,
		replacement: `recordsControlVoters && false ||`,
	}, mutant{
		name: "A10 a change lists no sole voter of a recovered shard", test: "TestChangeListsSoleVoterOfRecoveredShard",
		original:    `|| v.hasUnlistedSoleVoter(move)):`,
		replacement: `):`,
	})
}
