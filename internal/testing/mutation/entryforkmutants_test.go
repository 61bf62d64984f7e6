package mutation

func init() { mutants = append(mutants, entryForkMutants...) }

// entryForkMutants each give an entry a fork above a kept commit that its transaction has not seen.
var entryForkMutants = []mutant{
	{
		name: "H4 a rollback does not mark earlier lost batches", test: "TestLostHistory",
		original:    `rollback.MarksLostBatches = l.site.Allows(version.V4)`,
		replacement: ``,
	},
	{
		name: "H4 lost batches are merged before the rollback", test: "TestStandbysLostBatchesAreMergedOnlyAfterItsHistoryIsProven",
		original:    `Sources: s.monitor.listMergeableSources()`,
		replacement: `Sources: s.monitor.listLostSources()`,
	},
	{
		name: "P8 the entries of two histories count as one", test: "TestEntryOfSecondHistoryDoesNotFollowAppliedEntryOfFirst",
		original:    ` && g.fork == entry.ForkTimestamp`,
		replacement: ``,
	},
}
