package mutation

func init() { mutants = append(mutants, feedMutants...) }

// feedMutants each let feeds disagree about a commit's time, or misjudge the other site.
var feedMutants = []mutant{
	{
		name: "feed: close times descend", test: "TestCloseTimesAscendUnlessClockIsCorrected",
		original:    `max(reading, previous+int64(elapsed/2))`,
		replacement: `reading`,
	},
	{
		name: "feed: a shard without later samples does not date the start", test: "TestFeedThatStartsAtEndOfHistoryGetsItsTime",
		original:    `len(reply.SampleTimestamps) == 0 && upTo == after`,
		replacement: `false`,
	},
	{
		name: "feed: a replay dates a start that it has not reached", test: "TestEmptyIntervalIsAnsweredOnlyOnceReplayHasReachedIt",
		original:    `end == after && upTo == after`,
		replacement: `upTo == after`,
	},
	{
		name: "feed: a token expires before every remote node is asked", test: "TestFeedAsksEveryRemoteNodeBeforeItExpires",
		original:    `f.selector.extendTimeout(node)`,
		replacement: `_ = node`,
	},
}
