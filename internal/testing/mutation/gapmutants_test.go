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
		original:    `min(search.prefixEnd, gaps[index].prefixEnd)`,
		replacement: `gaps[index].prefixEnd`,
	},
	{
		name: "a gap holds for later commits", test: "TestScansAcrossGapsMatchModel",
		original:    `min(search.prefixEnd, gaps[index].prefixEnd)`,
		replacement: `search.prefixEnd`,
	},
}
