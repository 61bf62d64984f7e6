package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "A9 a fence counts after its site's proposal is accepted", test: "TestPromotionTrustsNoFenceThatAClaimHasEnded",
			original:    `return order > 0 || order == 0`,
			replacement: `return order > 0 && t.isRemoteSummaryOutdated() || order == 0`,
		},
		{
			name: "A9 a fence counts beside its site's unused claim", test: "TestFenceCountsOnlyIfTheReplacedRecordKeepsIt",
			original:    `hasUnusedClaim := record.IsLimitLifted`,
			replacement: `hasUnusedClaim := false`,
		},
		{
			name: "A9 a fence counts after the withdrawal of its offer", test: "TestFenceCountsOnlyIfTheReplacedRecordKeepsIt",
			original:    `isOfferWithdrawn := remote.Fence.Cause == wire.Fence_HANDOVER`,
			replacement: `isOfferWithdrawn := false`,
		},
	}...)
}
