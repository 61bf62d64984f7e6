package mutation

func init() { mutants = append(mutants, keptVoteCheckMutants...) }

// keptVoteCheckMutants each hide the only surviving part of a lost commit, or list a commit that is provably live.
var keptVoteCheckMutants = []mutant{
	{
		name: "P8 a kept vote is merged unchecked", test: "TestRejoinExportsNoLonePrepareOfLiveTransaction",
		original:    `checks = listKeptVoteChecks(rows)`,
		replacement: ``,
	},
	{
		name: "P8 a concurrent Add refutes the loss of a kept vote", test: "TestKeptVoteIsListedUnlessRowsRefuteItsLoss",
		original:    `mutation.Kind != kv.Add && !kv.IsSystemKey(mutation.Key)`,
		replacement: `!kv.IsSystemKey(mutation.Key)`,
	},
	{
		name: "P8 a kept vote without a proof is no entry", test: "TestRejoinExportsLonePrepareOfOverwrittenTransaction",
		original:    `!g.isLossRefuted && len(g.unknownVoters) > 0`,
		replacement: `false`,
	},
	{
		name: "P8 an uncertain kept vote bounds the commit", test: "TestRefutationCoversOtherPartsAndRepeatedMerges",
		original:    `chunk.LossRefuted; !chunk.Uncertain`,
		replacement: `chunk.LossRefuted; true`,
	},
}
