package mutation

func init() { mutants = append(mutants, keptVoteCheckMutants...) }

// keptVoteCheckMutants each hide the only surviving part of a lost commit.
var keptVoteCheckMutants = []mutant{
	{
		name: "P8 a kept vote is merged unchecked", test: "TestRejoinExportsLonePrepareOfLostTransaction",
		original:    `checks = listKeptVoteChecks(rows)`,
		replacement: ``,
	},
	{
		name: "P8 a concurrent Add refutes the loss of a kept vote", test: "TestKeptVoteIsListedIfPrimaryLacksItsWrite",
		original:    `mutation.Kind != kv.Add && failover.IsInHistory`,
		replacement: `failover.IsInHistory`,
	},
}
