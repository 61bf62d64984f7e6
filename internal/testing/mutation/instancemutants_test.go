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
	}...)
}
