package mutation

func init() { mutants = append(mutants, proofMutants...) }

// proofMutants each let a missing proof count as equality, or give up a replica before its replacement has the cut.
var proofMutants = []mutant{
	{
		name: "H12 the cut needs no digest vector", test: "TestCutAndForkStopWithoutDigestVectors",
		original:    `m.logged.ResolvedTimestamp = min(m.logged.ResolvedTimestamp, proven)`,
		replacement: ``,
	},
	{
		name: "H12 a fork needs no digest vector", test: "TestCutAndForkStopWithoutDigestVectors",
		original:    `if m.shards.ResolvedTimestamp <= proven {`,
		replacement: `if true {`,
	},
	{
		name: "H12 a digest vector matches any digests", test: "TestForkSplitsNoTransactionOfResumedPrimary",
		original:    `return isInLog && wire.AreDigestsEqual(position.digest, expected.digest)`,
		replacement: `return isInLog`,
	},
	{
		name: "H12 a primary adopts an unmatched cut", test: "TestCutOfLostHistoryConfirmsNoCommitOfResumedPrimary",
		original:    `l.monitor.limitToMatchedCuts(progress)`,
		replacement: ``,
	},
	{
		name: "H12 a primary fills a shard below an unconfirmed cut", test: "TestResumedPrimaryFillsNoShardBelowTheCutOfLostHistory",
		original:    `s.maybeChallengeStandbyCut(ack)`,
		replacement: ``,
	},
	{
		name: "H12 refills are installed without a digest vector", test: "TestRefillsWithoutDigestVectorLeaveTheOldCut",
		original:    `&& timestamp <= l.monitor.getReplicatedProof()`,
		replacement: ``,
	},
	{
		name: "H12 a leader does not search its archive", test: "TestResumedPrimaryWithTablesPastTheForkRejoinsWithEqualRows",
		original:    `if readDigest == nil {`,
		replacement: `if true {`,
	},
	{
		name: "H12 a position outside the digest window is unknown", test: "TestResumedPrimaryWithoutArchiveDetectsLostHistory",
		original:    `digest = shardstate.UnshippedDigest`,
		replacement: ``,
	},
	{
		name: "H12 a batch is missing from the digest window", test: "TestStreamAndRefillUnderLiftedLimitStayComparableWithoutArchive",
		original:    `s.sender.SetLimit(s.recorder.getStreamLimit(sent))`,
		replacement: ``,
	},
	{
		name: "H12 a refill is missing from the digest window", test: "TestStreamAndRefillUnderLiftedLimitStayComparableWithoutArchive",
		original:    `if end.Digest != 0 && !e.recordRefill(end) {`,
		replacement: `if false {`,
	},
	{
		name: "H12 a fork outside the digest window is unknown", test: "TestResumedPrimaryWithoutArchiveExportsItsRowsBelowTheFork",
		original:    `return s.findPassedForkDigest(timestamp), nil`,
		replacement: `return DigestPoint{}, nil`,
	},
	{
		name: "H12 a refill without a digest uses key lists", test: "TestRefillWithoutDigestComparesAllRows",
		original:    `c.target.LimitCommonTimestamp(0)`,
		replacement: ``,
	},
	{
		name: "H12 a standby accepts a batch without a digest", test: "TestStandbyLogsNoBatchWithoutDigest",
		original:    `r.isUnproven = true return false`,
		replacement: `return true`,
	},
	{
		name: "F3 a fork is named without its proof", test: "TestForkIsNamedOnlyIfTheProofHoldsThere",
		original:    `case proofEqual: return f.start.forkLoss`,
		replacement: `case proofEqual, proofUnknown: return f.start.forkLoss`,
	},
	{
		name: "P7 a removal re-forms a shard before its refill is staged", test: "TestRemovedNodeThatReturnsBeforeTheRefillSuppliesTheCut",
		original:    `isReplacing && !r.imports.hasSiteCut()`,
		replacement: `false`,
	},
}
