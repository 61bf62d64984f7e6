package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "A7 the witness accepts the claim of a replaced standby", test: "TestWitnessRefusesClaimOfReplacedStandby",
			original:    `NamesInstance(vote.Record, proposerID)`,
			replacement: `proposerID != 0`,
		},
		{
			name: "A7 a replaced standby waits for a vote forever", test: "TestPromotionFailsOnceStandbyLearnsOfItsReplacement",
			original:    `case err != nil && !t.mayWitnessAcceptClaim():`,
			replacement: `case false:`,
		},
		{
			name: "A5 a failover ignores what the leader's peers hear", test: "TestPrimaryThatIsHeardIsNotReplaced",
			original:    `max(d.otherSite.probedAt, d.otherSite.peerProbedAt)`,
			replacement: `d.otherSite.probedAt`,
		},
	}...)
}
