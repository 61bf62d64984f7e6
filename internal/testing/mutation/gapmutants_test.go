package mutation

func init() { mutants = append(mutants, gapMutants...) }

// gapMutants each let a scan skip a range that has a row.
var gapMutants = []mutant{
	{
		name: "a gap outlives a rollback", test: "TestScansAcrossGapsMatchModel",
		original:    `s.versions, s.indexBuild, s.gaps = nil, nil, new(gapCache)`,
		replacement: `s.versions, s.indexBuild = nil, nil`,
	},
	{
		name: "a gap holds for earlier timestamps", test: "TestScansAcrossGapsMatchModel",
		original:    `min(search.prefixEnd, known.prefixEnd)`,
		replacement: `known.prefixEnd`,
	},
	{
		name: "a gap holds for later commits", test: "TestScansAcrossGapsMatchModel",
		original:    `min(search.prefixEnd, known.prefixEnd)`,
		replacement: `search.prefixEnd`,
	},
	{
		name: "a reverse scan skips a mutated key of a gap", test: "TestScansAcrossGapsMatchModel",
		original:    `empty.Start = kv.GetSuccessor(mutation.Key)`,
		replacement: `empty.Start = mutation.Key`,
	},
	{
		name: "a dropped range includes the row before it", test: "TestLayoutsAreEquivalent",
		original:    `deleted.Start = kv.GetSuccessor(previous)`,
		replacement: `deleted.Start = previous`,
	},
	{
		name: "a range is dropped above unmigrated rows", test: "TestLayoutsAreEquivalent",
		original:    `mayReclaim := !options.HasOlderRows`,
		replacement: `mayReclaim := true`,
	},
}
