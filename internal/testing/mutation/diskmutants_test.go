package mutation

func init() { mutants = append(mutants, diskMutants...) }

// diskMutants each break a rule for slow, full or dead disks.
var diskMutants = []mutant{
	{
		name: "P1 a voter gives up its ID with a discarded log", test: "TestDiskLossBesideDiscardedLog",
		original:    `if isCovered && r.site.recordsDiscards &&`,
		replacement: `if isCovered && false &&`,
	},
	{
		name: "P1 a vote ignores the discarded entries", test: "TestDiscardedEntriesStillDecideVotes",
		original:    `if last.IsBefore(v.DiscardedEnd) {`,
		replacement: `if false {`,
	},
	{
		name: "P1 a restart drops entries that were accepted after a discard", test: "TestLogWithEntriesAfterItsDiscardIsUnusable",
		original:    `return !discardedEnd.IsBefore(getLastEntry(state)) &&`,
		replacement: `return discardedEnd.Term != 0 &&`,
	},
	{
		name: "P1 a group drops a live voter for a dead one", test: "TestLowerCountKeepsLiveReplicas",
		original:    `if next := v.keepLiveVoters(moves); next != nil {`,
		replacement: `if next := v.keepLiveVoters(moves); false {`,
	},
	{
		name: "S4 a follower queues every repeated append", test: "TestStalledFollowerBoundsRepeatedAppendsAndCatchesUp",
		original:    `if r.mustDropForBacklog(message) {`,
		replacement: `if false {`,
	},
	{
		name: "S4 a slow follower fills its leader's disk", test: "TestLogHoldTakesAtMostHalfOfTheSpareSpace",
		original:    `(stats.DiskBytes <= stats.SpareBytes ||`,
		replacement: `(true ||`,
	},
}
