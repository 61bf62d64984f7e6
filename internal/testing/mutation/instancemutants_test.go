package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "A8 a primary counts the leases of a new instance", test: "TestNewStandbyInstanceNeedsOverride",
			original:    `isCurrent && arbiter.AreSitesArbiters(state) &&`,
			replacement: `isCurrent &&`,
		},
		{
			name: "A8 a new instance votes", test: "TestInitializedPrimaryHasNoVote",
			original:    `return !record.HasEnrolledWitness() && (needsLeases || isStandbyEmpty)`,
			replacement: `return needsLeases || isStandbyEmpty || t.getRole().IsStandby()`,
		},
		{
			name: "A8 a restored sole control voter keeps its vote", test: "TestRestoredSoleControlVoterHasNoVote",
			original:    `l.isRestoredSoleVoter = node.isUnlistedRestoredVoter(g)`,
			replacement: `l.isRestoredSoleVoter = false`,
		},
		{
			name: "H7 a restored sole control voter trusts its cut", test: "TestRestoredSoleControlVoterIsNotPromotedBelowItsCut",
			original:    `if l.hasUnrecordedRestore(next) {`,
			replacement: `if false {`,
		},
	}...)
}
