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
		name: "a reader's priority counts against writers", test: "TestWriteIsNotStarvedByReadersThatCannotWriteItsKey",
		original:    `return max(t.request.Priority, t.request.MinPriority)`,
		replacement: `return t.request.Priority`,
	},
	{
		name: "a reader with a lock owner passes intents", test: "TestWriteIsNotStarvedByReadersThatCannotWriteItsKey",
		original:    `if t.request.YieldsToWriters {`,
		replacement: `if t.request.YieldsToWriters && owner == 0 {`,
	},
	{
		name: "a commit with a read-only read never has its full age", test: "TestPriorityOfEachCallerCountsInSomeIntervals",
		original:    `[0]%unlimitedIntervalDivisor != 0`,
		replacement: `[0]%unlimitedIntervalDivisor < unlimitedIntervalDivisor`,
	},
	{
		name: "large responses may use up the reserve", test: "TestCallersWithLargeResponsesLeaveRoomForOthers",
		original:    `> b.limitBytes*overshootLimitPercent/100 {`,
		replacement: `> b.limitBytes*overshootLimitPercent {`,
	},
	{
		name: "a caller's abort records have no limit", test: "TestResolveIsChargedToItsCaller",
		original:    `if ownCount >= limit {`,
		replacement: `if ownCount >= limit && limit < 0 {`,
	},
	{
		name: "all callers' abort records have no limit", test: "TestAbortRecordsOfManyCallersLeaveRoomForAnother",
		original:    `l.computeLimit() - (l.totalBucket.getCount(now)-ownCount)/2`,
		replacement: `l.computeLimit()`,
	},
	{
		name: "one caller's commits may fill the memory for outcomes", test: "TestCommitsAreChargedOnlyWhileOutcomeMemoryIsLow",
		original:    `if call.caller == nil || !l.isOutcomeMemoryLow(t) {`,
		replacement: `if true {`,
	},
	{
		name: "a caller's unread responses count as every caller's", test: "TestOneCallerCannotUseUpAnotherCallersShareOfResponses",
		original:    `b.unsentBytes.Load() + b.getCallerBytes(usage).Load() +`,
		replacement: `2*b.unsentBytes.Load() +`,
	},
	{
		name: "all callers' scans wait in one queue", test: "TestScanFloodDelaysOtherCallerByOneScan",
		original:    `caller := rd.request.Caller`,
		replacement: `caller := uint64(0)`,
	},
	{
		name: "a scan runs after its call has timed out", test: "TestWaitingScanIsRefusedAfterItsCallHasTimedOut",
		original:    `next.read.server.env.Now() < next.expiry {`,
		replacement: `next.expiry > 0 {`,
	},
	{
		name: "a scan does not identify its caller", test: "TestQueuedReadsIdentifyTheirCaller",
		original:    `read.Caller = call.caller.getNameHash()`,
		replacement: `read.Caller = 0`,
	},
	{
		name: "every oversized commit waits for a grant", test: "TestCallerThatWritesLittleIsNotRefusedForAnotherCallersMemory",
		original:    `admitCommit(call.caller, commit.prepares`,
		replacement: `admitCommit(nil, commit.prepares`,
	},
	{
		name: "immediate commits do not delay grants", test: "TestImmediateCommitsShareRateWithGrants",
		original:    `r.nextGrant = max(r.nextGrant, now) + computeGrantInterval(byteCount)`,
		replacement: `r.nextGrant = max(r.nextGrant, now)`,
	},
}
