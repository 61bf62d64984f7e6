package mutation

func init() { mutants = append(mutants, orderMutants...) }

// orderMutants each reverse the order of reconciliation entries, mix two histories, or list a transaction twice.
var orderMutants = []mutant{
	{
		name: "P8 order: a timeline starts below its parent", test: "TestTimelineStartsAboveAncestorsWithoutTimestamps",
		original:    `highest = max(highest, kv.Epoch(timeline.FirstEpoch),`,
		replacement: `highest = max(highest,`,
	},
	{
		name: "P8 order: an abandoned timeline precedes its parent", test: "TestAbandonedTimelineFollowsParentAboveTheFork",
		original:    `chunk.ParentEpoch = uint64(parentEpoch)`,
		replacement: ``,
	},
	{
		name: "P8 order: a rejoin forgets the parent of its timeline", test: "TestRejoinKeepsParentThatBeginsAboveTheFork",
		original:    `len(abandoned) > 0 && beginsAbove(common, divergence)`,
		replacement: `false`,
	},
	{
		name: "P8 order: a detachment abandons the site's timelines", test: "TestChunksMergedAfterDetachmentKeepTheirOrder",
		original:    `history := wire.IncludeInheritedTimelines(timelines)`,
		replacement: `history := timelines`,
	},
	{
		name: "P8 order: a detachment forgets the tombstones", test: "TestDetachmentKeepsRecordOfDeletions",
		original:    `timelines = wire.IncludeInheritedTimelines(timelines)`,
		replacement: ``,
	},
	{
		name: "P8 order: a detachment without a cut trusts the tombstones", test: "TestDetachmentKeepsRecordOfDeletions",
		original:    `|| site.ReadOnlyCause == wire.ReadOnlyCause_READ_ONLY_NO_COMMON_CUT`,
		replacement: ``,
	},
	{
		name: "P8 order: a chunk forgets its exporter", test: "TestUnnoticedRevertKeepsEntriesOfTwoHistoriesApart",
		original:    `FromStandby: lost.FromStandby,`,
		replacement: ``,
	},
	{
		name: "P8 order: a standby's lost batch counts as its primary's", test: "TestLostBatchSaysWhetherAStandbyHasReceivedIt",
		original:    `isDiverged: next.IsDiverged, isFromStandby: s.mode.Role.IsStandby()`,
		replacement: `isDiverged: next.IsDiverged`,
	},
	{
		name: "P8 order: a lost range delete covers no earlier insert", test: "TestLostRangeDeleteCoversInsertOfEarlierFork",
		original:    `case isChanged || state.isInLostRange:`,
		replacement: `case isChanged:`,
	},
	{
		name: "P8 order: a purge forgets the exporter", test: "TestPurgeKeepsEntriesOfTwoHistoriesApart",
		original:    `mark := encodeMark(state, isOnlyFromStandby);`,
		replacement: `mark := encodeMark(state, isOnlyFromStandby && false);`,
	},
	{
		name: "P8 order: a standby's chunk replaces its primary's", test: "TestStandbyChunkReplacesNoRow",
		original:    `conditions = append(conditions, &pb.Condition{Kind: pb.Condition_ABSENT, Key: row.Key})`,
		replacement: ``,
	},
	{
		name: "P8 order: a listing shows a transaction twice", test: "TestListJoinsPartsWhileWritesAreRefused",
		original:    `slices.ContainsFunc(entries, isPendingAndUndecided)`,
		replacement: `false`,
	},
	{
		name: "P8 order: a row repeats its transaction", test: "TestRowThatRepeatsTransactionIsNoEntry",
		original:    `f.redundant = append(f.redundant, id)`,
		replacement: `_ = id`,
	},
}
