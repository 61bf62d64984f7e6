package mutation

func init() { mutants = append(mutants, recordMutants...) }

// recordMutants break range deletes and reverse scans.
var recordMutants = []mutant{
	{
		name: "C11 a deleted range is not validated", test: "TestRangeDeletesUnderFaults",
		original:    `ranges = append(ranges, deleted...)`,
		replacement: ``,
	},
	{
		name: "C11 Resolve omits the shards of a deleted range", test: "TestRangeDeleteInvolvesShardsWithoutRows",
		original:    `shards, _, err = p.addDeletedRanges(shards, request)`,
		replacement: `_, _, err = p.addDeletedRanges(nil, request)`,
	},
	{
		name: "C7 the fingerprint omits a deleted range", test: "TestFingerprintCoversEveryFieldWithAnEffect",
		original:    `hasher.writeRange(mutation.Range)`,
		replacement: ``,
	},
	{
		name: "C2 a range beyond the limits counts as an abort", test: "TestResentRangeDeleteReportsItsCommitAfterTheRangeHasGrown",
		original:    `err := e.AddPage(request.index, page); err != nil {`,
		replacement: `err := e.AddPage(request.index, page); err != nil { err.Aborted = true;`,
	},
	{
		name: "P4 a reverse scan validates the rows that it has not read", test: "TestCommitValidatesWhatWasRead",
		original:    `splitKeyRange(scanned.requested, scanned.direction,`,
		replacement: `splitKeyRange(scanned.requested, kv.Ascending,`,
	},
}
