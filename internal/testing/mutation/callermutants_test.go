package mutation

func init() { mutants = append(mutants, callerMutants...) }

// callerMutants each let one caller abort or stop the work of another.
var callerMutants = []mutant{
	{
		name: "the IDs from Begin are consecutive", test: "TestIDsFromBeginDoNotFollowFromEarlierOnes",
		original:    `left, right = right, left^binary.BigEndian.Uint32(g.block[:])&halfMask`,
		replacement: `left, right = right, left`,
	},
	{
		name: "a reader locks keys that it cannot write", test: "TestGetLocksOnlyWritableKeysAndReadsAll",
		original:    `part.lockedKeys = deleteFromCopy(requested, isReadOnly)`,
		replacement: `part.lockedKeys = requested`,
	},
	{
		name: "a caller's abort records have no limit", test: "TestResolveIsChargedToItsCaller",
		original:    `if bucket.recordCount >= limit {`,
		replacement: `if bucket.recordCount >= limit && limit < 0 {`,
	},
	{
		name: "a caller's unread responses count as every caller's", test: "TestOneCallerCannotUseUpAnotherCallersShareOfResponses",
		original:    `b.unsentBytes.Load() + b.getCallerBytes(usage).Load() +`,
		replacement: `2*b.unsentBytes.Load() +`,
	},
}
