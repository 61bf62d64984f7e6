package mutation

func init() { mutants = append(mutants, linkMutants...) }

// linkMutants each let a slow or failed link, or moving leaderships, stall a connected majority.
var linkMutants = []mutant{
	{
		name: "a slow data connection is not detected", test: "TestSiteServesBesideNodeWithLittleBandwidth",
		original:    `if p.dataLag.lag >= limit {`,
		replacement: `if p.dataLag.lag >= limit && false {`,
	},
	{
		name: "an overloaded site stalls its links", test: "TestDataLagStallsOnlyLinksThatAreSlowerThanMost",
		original:    `slowRatio*nodeLags[len(nodeLags)/2]`,
		replacement: `0`,
	},
	{
		name: "H8 a requested challenge marks votes", test: "TestNewLeaderMarksVotesOnlyDuringChallengeOfStartedProcess",
		original:    ` && !s.site.progress.IsChallengeRequested`,
		replacement: ``,
	},
}
