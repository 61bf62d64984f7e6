package mutation

func init() { mutants = append(mutants, settlementMutants...) }

// settlementMutants each let `reconcile` merge an entry silently, or misreport the log.
var settlementMutants = []mutant{
	{
		name: "P8 settlement: apply --all creates rows", test: "TestReconciliationApply",
		original:    `return requiresUnaffected(request) && !request.IncludeInserts`,
		replacement: `return false`,
	},
	{
		name: "P8 settlement: a row with the Adds of a gap is deleted", test: "TestRowThatRepeatsExportedAddIsNoEntry",
		original:    `isAdd(mutation) && entry.FollowsNoGap`,
		replacement: `isAdd(mutation)`,
	},
	{
		name: "P8 settlement: an export hides its gap", test: "TestExportSaysWhetherCommitFollowsGap",
		original:    `return r.gap == nil && !r.isUnordered`,
		replacement: `return true`,
	},
	{
		name: "P8 settlement: a read leaves no mark", test: "TestReadsLeaveMarksWhileDeletionsAreRecorded",
		original:    `return mutations.WithReadMarks(readKeys, ranges[:scannedCount], l.getMinReadMarkLevel(), l.shard, shardCount)`,
		replacement: `return mutations`,
	},
	{
		name: "S4 read marks: a commit has any number", test: "TestReadMarksAreBoundedAndCoverEveryRead",
		original:    `if len(marks) == MaxReadMarksPerCommit {`,
		replacement: `if false {`,
	},
	{
		name: "S4 read marks: full deltas accept them", test: "TestFullDeltasRefuseReadMarks",
		original:    `len(t.claim.Mutations) > 0)`,
		replacement: `len(t.request.Mutations) > 0)`,
	},
	{
		name: "S4 read marks: they take new rows at low disk space", test: "TestReadsMarkOnlyTheShardAtLowDiskSpace",
		original:    `return kv.ShardReadMarkLevel`,
		replacement: `return kv.KeyReadMarkLevel`,
	},
	{
		name: "S4 low disk space: the log takes the reads of a commit without writes", test: "TestLowDiskSpaceLimitsLoggedReads",
		original: `return !b.isDiskSpaceLow
	}
	return !b.isDiskSpaceCritical`,
		replacement: `return true
	}
	return !b.isDiskSpaceCritical`,
	},
	{
		name: "S4 critical disk space: the log takes any reads beside a delete", test: "TestLowDiskSpaceLimitsLoggedReads",
		original:    `measureReadBytes(request) <= 2*len(request.Mutations)+maxExtraReadBytes`,
		replacement: `measureReadBytes(request) >= 0`,
	},
	{
		name: "S5 read marks: a commit without writes leaves them", test: "TestCommitWithoutWritesLeavesNoMark",
		original:    `if request.HasNoWrites || `,
		replacement: `if `,
	},
	{
		name: "P8 read marks: a shard without writes omits them", test: "TestPreparesSayWhetherAnyShardWrites",
		original:    `uint64(call.timestamp), hasNoWrites`,
		replacement: `uint64(call.timestamp), hasNoWrites || len(prepare.Mutations) == 0`,
	},
	{
		name: "P8 read marks: a lost repeat loses them", test: "TestAppliedEntryWithUnknownReadsMayRepeatEarlierFailover",
		original:    `if marks.versions[getHistoryMark(entry)] > entry.ForkTimestamp {`,
		replacement: `if false {`,
	},
	{
		name: "P8 restarted export: it replaces gap-free chunks", test: "TestRestartedExportKeepsGapFreeChunks",
		original:    `return proto.Equal(existing, repeated)`,
		replacement: `return proto.Equal(existing, repeated) && false`,
	},
	{
		name: "P8 restarted export: a gap-free chunk hides a lower fork", test: "TestRestartedExportKeepsGapFreeChunks",
		original:    `return proto.Equal(existing, repeated)`,
		replacement: `return proto.Equal(existing, repeated) || true`,
	},
	{
		name: "P8 settlement: apply --all ignores read marks", test: "TestEntryWhoseKeyWasReadNeedsItsID",
		original:    `if marks.versions[mark] > entry.ForkTimestamp {`,
		replacement: `if marks.versions[mark] > entry.ForkTimestamp && false {`,
	},
	{
		name: "P8 settlement: an apply ignores a concurrent read", test: "TestReadDuringApplyIsNoticed",
		original:    `marks.requireUnchanged(commit)`,
		replacement: ``,
	},
	{
		name: "P8 settlement: apply --all trusts a fork without read marks", test: "TestEntryNeedsItsIDIfReadsWereNotRecorded",
		original:    `if !states[index].hasReadMarks {`,
		replacement: `if !states[index].hasReadMarks && false {`,
	},
	{
		name: "P8 settlement: a range delete leaves no tombstone", test: "TestApplyOfLostRangeDeleteKeepsLaterWrites",
		original:    `prepares[shards.FindIndex(shard)].DeletedRangeCount++`,
		replacement: `_ = shard`,
	},
	{
		name: "P8 settlement: an apply ignores a concurrent range delete", test: "TestRangeDeletionDuringApplyIsNoticed",
		original:    `commit.ReadRanges = buckets.listRanges(log.ShardCount)`,
		replacement: ``,
	},
	{
		name: "P8 settlement: an inherited recording is trusted", test: "TestEndOfRecordingOverridesInheritedState",
		original:    `|| kv.Timestamp(timeline.ForkTimestamp) < recordingEnd`,
		replacement: ``,
	},
	{
		name: "P8 settlement: a client's Add shares the timestamp of an apply", test: "TestAddWithTimestampOfApplyIsNotOverwritten",
		original:    `if excludesConcurrentAdds(mutation, state) ||`,
		replacement: `if`,
	},
	{
		name: "P8 settlement: a request continues on a later timeline", test: "TestSettlementHoldsForOneTimeline",
		original:    `err = compareTimelines(log.Timeline, point.Timeline)`,
		replacement: ``,
	},
	{
		name: "P8 settlement: the dismissal of a live commit is merged", test: "TestDismissalOfLiveCommitLeavesNoEntry",
		original:    `&& !isMarkOfKeptCommit(mutation.Key, lost, timelines)`,
		replacement: ``,
	},
	{
		name: "P8 settlement: an earlier state's status proves the log complete", test: "TestFollowerCallsLogIncompleteUntilStatusMatchesItsState",
		original:    `update.StateVersion < a.state.Version && a.state.Mode.Role`,
		replacement: `false && a.state.Mode.Role`,
	},
}
