package mutation

func init() { mutants = append(mutants, rowExportMutants...) }

// rowExportMutants each make an export of rows include a live change, or omit a lost one.
var rowExportMutants = []mutant{
	{
		name: "P8 a comparison exports no deletion", test: "TestComparisonExportsLostDeletion",
		original:    `method.reportAddedRows(changes[comparedCount:index])`,
		replacement: ``,
	},
	{
		name: "H4 the rows of inherited commits are exported", test: "TestKeptDeletionIsNotExportedWithoutLogOrArchive",
		original:    `rows.staleness.GetKeptTimestamp()`,
		replacement: `rows.staleness.ValidUpTo`,
	},
	{
		name: "H4 the rows of inherited prepares are exported", test: "TestKeptCommitOfInheritedPrepareIsNotExportedAsRows",
		original:    `l.incarnation.FirstClose = new(uint64)`,
		replacement: ``,
	},
	{
		name: "H4 every close record extends the inherited commits", test: "TestKeptCommitOfInheritedPrepareIsNotExportedAsRows",
		original:    `element.FirstClose != nil && *element.FirstClose == 0`,
		replacement: `element.FirstClose != nil`,
	},
	{
		name: "P8 a deletion below the fork is exported", test: "TestDeletionBelowForkIsNotExportedAsRow",
		original:    `reader.changed.getMaxVersion()`,
		replacement: `(VersionBound{Version: reader.snapshot.Timestamp()})`,
	},
	{
		name: "H5 a row of an unproven history counts as lost", test: "TestOverwrittenRowOfUnprovenHistoryHasUnknownOutcome",
		original:    `rows.staleness.GetUnknownTimestamp()`,
		replacement: `0`,
	},
	{
		name: "P8 a row diff drops the versions of deletions", test: "TestRowDiffCopiesVersionsOfDeletions",
		original:    `kv.Timestamp(row.DeletionVersion)`,
		replacement: `0`,
	},
	{
		name: "P8 a deletion without a version counts as lost", test: "TestDeletionWithoutVersionHasUnknownOutcome",
		original:    `change.IsVersionUnknown || `,
		replacement: ``,
	},
	{
		name: "H4 a second rollback claims a loss above the history that it has compared", test: "TestExportAfterRepeatedRollback",
		original:    `kv.Timestamp(rollback.UnknownUpTo) >= fork.Timestamp`,
		replacement: `false`,
	},
	{
		name: "P8 a comparison omits a deletion that precedes the key lists", test: "TestComparisonExportsUnlistedDeletionOfRewrittenKey",
		original:    `storage.Change{Kind: kv.Delete, Key: different.key, Version: c.snapshot.Timestamp(), IsVersionUnknown: true}`,
		replacement: `storage.Change{}`,
	},
	{
		name: "P8 an export with a gap omits a deletion that precedes the key lists", test: "TestExportWithGapComparesRowsForUnlistedDeletions",
		original:    `rows.reader, more = nil, true`,
		replacement: ``,
	},
	{
		name: "P8 a diverged commit that may have read an unlisted deletion needs no review", test: "TestDivergedCommitMayHaveReadUnlistedDeletion",
		original:    `mayLackDeletions := e.mayLackDeletions()`,
		replacement: `mayLackDeletions := false`,
	},
	{
		name: "P8 a row with an unknown outcome is hidden as a kept vote", test: "TestRowWithUnknownOutcomeIsNoKeptVote",
		original:    `mayBeLive(chunk) && chunk.VoteTimestamp != 0 && isCrossShard(chunk.Participants)`,
		replacement: `mayBeLive(chunk) && chunk.VoteTimestamp != 0`,
	},
}
