package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "P11 a detachment ends at the logged commit index", test: "TestDetachmentKeepsCommitsUpToWatermark",
		original:    `if candidate.Tail == nil {`,
		replacement: `if true {`,
	}, mutant{
		name: "H7 a minority commits a detached replica's tail", test: "TestPlanCommitsTailOnlyIfSurvivorsWouldElectItsReplica",
		original:    `return 2*len(refusals) >= len(voters)`,
		replacement: `return len(refusals) >= len(voters)`,
	}, mutant{
		name: "P8 a detachment merges the entry of a live commit", test: "TestDetachedSiblingHasEntryOnlyIfCommitIsNotLive",
		original:    `FilterLost: p.dropLiveEntries,`,
		replacement: ``,
	}, mutant{
		name: "P8 a detachment drops the entry of a commit above its cut", test: "TestDetachmentDropsOnlyEntriesOfCommitsUpToForkAndCut",
		original:    `append(slices.Clone(timelines), &wire.Timeline{ForkTimestamp: uint64(cut)})`,
		replacement: `slices.Clone(timelines)`,
	})
}
