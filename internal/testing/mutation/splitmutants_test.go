package mutation

func init() { mutants = append(mutants, splitMutants...) }

// splitMutants each let two histories of one group pass for one.
var splitMutants = []mutant{
	{
		name: "a voter follows two leaders of one term", test: "TestScripts",
		original:    `if m.refuseSecondLeader(v, message, &effects) {`,
		replacement: `if false {`,
	},
	{
		name: "equal term ends prove the entries of a term with two leaders", test: "TestScripts",
		original:    `sharedTerm != 0 && entry.Term >= sharedTerm`,
		replacement: `false`,
	},
	{
		name: "H11 a restart revives the pins of a rebuilt replica", test: "TestInvalidPinDoesNotReturnFromAnotherWorker",
		original:    `return invalid.Id == record.Id && invalid.Timestamp == record.Timestamp`,
		replacement: `return false`,
	},
	{
		name: "H8 a second majority refuses a prepare", test: "TestVoteOfSecondMajorityDecidesNothing",
		original:    `p == nil || c.mayBeVoteOfSecondMajority(from, vote)`,
		replacement: `p == nil || t.phase == phaseQuerying && c.mayBeVoteOfSecondMajority(from, vote)`,
	},
	{
		name: "H8 a gateway with an outdated state takes votes", test: "TestFormerMajorityDeniesCommitOnlyWithoutEvidence",
		original:    `g.coordinator.recordPeerVersion(message.PeerVersion)`,
		replacement: `g.coordinator.recordPeerVersion(0)`,
	},
	{
		name: "H8 a gateway follows the leader of a second majority", test: "TestSplitShardServesNoStaleRead",
		original:    `|| r.mayLeadSecondMajority(kv.ShardID(shard), from)`,
		replacement: ``,
	},
	{
		name: "H8 a gateway keeps a leader whose shard has left it", test: "TestGatewayForgetsLeaderOutsidePlacement",
		original:    `route.leader != 0 && r.mayLeadSecondMajority(kv.ShardID(shard), route.leader)`,
		replacement: `false`,
	},
	{
		name: "a control leader queries only its placement", test: "TestTwoMajoritiesInOneTermFenceTheSite",
		original:    `if s.group != kv.ControlGroup || s.site.IsStandby {`,
		replacement: `if true {`,
	},
	{
		name: "a rolled-back control group ignores the fence of an adopted state", test: "TestTwoMajoritiesInOneTermFenceTheSite",
		original:    `record.RecoversQuorum = true`,
		replacement: ``,
	},
}
