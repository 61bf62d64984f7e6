package mutation

func init() { mutants = append(mutants, defaultMutants...) }

// defaultMutants each let a command or a read with default settings lose data or answer wrongly.
var defaultMutants = []mutant{
	{
		name: "a resumed import overwrites later writes", test: "TestResumedLoaderKeepsLaterWritesAndOverwritesItsOwn",
		original:    `commit = l.commitRowsWithoutLaterWrites`,
		replacement: `_ = commit`,
	},
	{
		name: "a resumed import forgets the earlier interruptions", test: "TestResumedLoaderKeepsLaterWritesAndOverwritesItsOwn",
		original:    `period.after < version && version <= period.upTo`,
		replacement: `false`,
	},
	{
		name: "a resumed deletion deletes later writes", test: "TestResumedDeletionKeepsLaterWrites",
		original:    `row.version > owner.GetStartTimestamp()`,
		replacement: `false`,
	},
	{
		name: "P5 a standby serves a cut above the maximum age", test: "TestStandbyRefusesReadPointAboveMaximumAge",
		original:    `uint64(age.Milliseconds()) > maxAgeMs`,
		replacement: `false`,
	},
	{
		name: "P5 a cut's age trusts the primary's clock", test: "TestCutThatStandsStillAgesWhateverThePrimaryClockSays",
		original:    `c.env.WallTime().Add(c.riseTime-c.env.Now()).UnixNano()`,
		replacement: `progress.GetVisibleWallTime()`,
	},
	{
		name: "P8 apply --all overlooks a repeat that was lost too", test: "TestApplyOfAllIsRefusedIfTheRepeatWasLostToo",
		original:    `other != *earliest && other.fork >= earliest.fork`,
		replacement: `other != other`,
	},
	{
		name: "P8 apply --all overlooks a client's commit", test: "TestApplyOfAllIsRefusedOnceAClientHasCommitted",
		original:    `slices.IndexFunc(batch.Transactions, isClientCommit); index >= 0`,
		replacement: `slices.IndexFunc(batch.Transactions, isClientCommit); false`,
	},
	{
		name: "P7 a leader that regains its majority opens the loss window", test: "TestWindowStaysBoundedIfControlLeaderRegainsMajority",
		original:    `!isContinuous && n.view.term != term`,
		replacement: `!isContinuous`,
	},
	{
		name: "a resumed restore overwrites later writes", test: "TestRestoreDoesNotResumeOverLaterWrites",
		original:    `if options.OverwritesLaterWrites {`,
		replacement: `if true {`,
	},
	{
		name: "Backup: the retention is shortened without a confirmation", test: "TestLocationKeepsItsRetention",
		original:    `case requested < stored:`,
		replacement: `case false:`,
	},
	{
		name: "Backup: an undo reverts parts of transactions unasked", test: "TestUndoOfPartialTransactionsNeedsPermission",
		original:    `options.AllowsPartialTransactions || options.DryRun`,
		replacement: `true`,
	},
	{
		name: "Backup: a timestamp's commit time is not compared", test: "TestReissuedTimestampOfUnloggedCommitIsRefused",
		original:    `commitTime.Sub(point.CommitTime).Abs() > maxCommitTimeError`,
		replacement: `false`,
	},
}
