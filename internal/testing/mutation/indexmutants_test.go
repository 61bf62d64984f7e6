package mutation

func init() { mutants = append(mutants, indexMutants...) }

// indexMutants each let an index differ from its rows, or from the serial order.
var indexMutants = []mutant{
	{
		name: "derived entries ignore range locks", test: "TestIndexQueriesAreSerializableWithWrites",
		original:    `&locks.Claim{Mutations: result.derived}); found {`,
		replacement: `&locks.Claim{Mutations: result.derived}); found && false {`,
	},
	{
		name: "a skipped old value has no entry", test: "TestBackfillAmidWritesAndDrop",
		original:    `if isSkipped && needsValue &&`,
		replacement: `if false && needsValue &&`,
	},
	{
		name: "a backfill does not validate its rows", test: "TestBackfillAmidWritesAndDrop",
		original:    `commit.ReadKeys, commit.Mutations = append(commit.ReadKeys, row.Key), append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT`,
		replacement: `commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT`,
	},
	{
		name: "an unchanged row gets no entry during a backfill", test: "TestChangesTouchOnlyDifferentEntries",
		original:    `(!isUnchanged || index.State == wire.Index_BUILDING)`,
		replacement: `!isUnchanged`,
	},
	{
		name: "an unfinished index answers", test: "TestRowBeyondALimitFailsTheBackfillAndIsRefusedLater",
		original:    `current.State == wire.Index_READY && bytes.Equal`,
		replacement: `bytes.Equal`,
	},
}
