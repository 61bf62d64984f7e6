package mutation

func init() { mutants = append(mutants, entryForkMutants...) }

// entryForkMutants each give an entry a fork above a kept commit that its transaction has not seen.
var entryForkMutants = []mutant{
	{
		name: "H4 a rollback does not mark earlier lost batches", test: "TestLostHistory",
		original:    `rollback.MarksLostBatches = true`,
		replacement: ``,
	},
	{
		name: "H4 lost batches are merged before the rollback", test: "TestStandbysLostBatchesAreMergedOnlyAfterItsHistoryIsProven",
		original:    `Sources: s.monitor.listMergeableSources()`,
		replacement: `Sources: s.monitor.listLostSources()`,
	},
	{
		name: "H4 a deposed standby leader serves lost batches", test: "TestDeposedStandbyLeaderServesNoLostBatch",
		original:    `l.queueFetch(from, request)`,
		replacement: `l.fetchLost(from, request)`,
	},
	{
		name: "P8 a reverted primary's entries share the standby's fork", test: "TestEntryOfRevertedPrimaryDoesNotFollowEntryOfStandby",
		original:    `converted = markSecondHistory(converted, wire.IncludeInheritedTimelines(timelines))`,
		replacement: ``,
	},
	{
		name: "P8 the entries of two histories count as one", test: "TestEntryOfSecondHistoryDoesNotFollowAppliedEntryOfFirst",
		original:    ` && g.fork == entry.ForkTimestamp`,
		replacement: ``,
	},
}
