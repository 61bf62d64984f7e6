package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "A9 a proposal needs no voter", test: "TestRefusedCommandLeavesNoProposal",
			original:    `if mayWitnessAccept || mayRemoteAccept || t.isPrimaryAlone() {`,
			replacement: `if mayWitnessAccept || mayRemoteAccept || t.getRecord() != nil {`,
		},
		{
			name: "A9 a promotion relies on an ended fence", test: "TestEndedPromotionReliesOnNoFence",
			original:    `hasRemoteResumed := previous.GetEndedPromotionId() < procedureID &&`,
			replacement: `hasRemoteResumed := false &&`,
		},
		{
			name: "A9 a claim leaves its site's handover offer", test: "TestClaimOfOldPrimaryEndsItsHandoverOffer",
			original:    `record.CancelledHandover = state.Fence.Id`,
			replacement: `record.CancelledHandover = 0`,
		},
		{
			name: "A8 a re-formed standby keeps its vote", test: "TestReformedStandbyKeepsOnlyVoteThatLostNodesCannotUse",
			original:    `if replica.AreLostVotersMajority() &&`,
			replacement: `if false && replica.AreLostVotersMajority() &&`,
		},
		{
			name: "A8 an initialized voter counts as its predecessor", test: "TestStandbyOnReplacedDisksHasNoVote",
			original:    `return report.From == voter && !report.IsSuspect`,
			replacement: `return report.From == voter`,
		},
		{
			name: "A8 an initialized control group adopts a vote", test: "TestStandbyOnReplacedDisksHasNoVote",
			original:    `if l.isOfOtherInstance(record.State) {`,
			replacement: `if false && l.isOfOtherInstance(record.State) {`,
		},
		{
			name: "A8 a restored standby keeps its vote", test: "TestStandbyOnReplacedDisksHasNoVote",
			original:    `return hasStandbyVote && l.hasRestoredGroup(state) &&`,
			replacement: `return false && hasStandbyVote && l.hasRestoredGroup(state) &&`,
		},
		{
			name: "A8 a restored primary's vote binds its originals", test: "TestRestoredPrimaryAloneDecidesNoPromotion",
			original:    `(mayFollowRecovery || t.state.Remote.GetHasCopiedVote() ||`,
			replacement: `(mayFollowRecovery ||`,
		},
		{
			name: "A8 any instance's relayed vote counts", test: "TestSuspensionWithoutLinkNeedsRecordInStandby",
			original:    `return instanceID == 0 || request.ExpectedInstanceId == instanceID ||`,
			replacement: `return instanceID == 0 || request.ExpectedInstanceId == instanceID || request.ExpectedInstanceId == 0 ||`,
		},
		{
			name: "A8 a standby adopts a new instance's first record", test: "TestInitializedPrimaryHasNoVoteAfterUnseenSuspension",
			original:    `return isUnrelated && t.getRole().IsStandby() &&`,
			replacement: `return isUnrelated && false &&`,
		},
		{
			name: "A8 a new instance confirms a notice", test: "TestInitializedPrimaryHasNoVoteAfterUnseenSuspension",
			original:    `remote.GetInstanceId() == t.getRecord().PrimaryInstanceId &&`,
			replacement: `remote != nil &&`,
		},
		{
			name: "A8 a standby records any new instance's suspension", test: "TestInitializedPrimaryHasNoVoteAfterUnseenSuspension",
			original:    `case isFromNewPrimary(state, request):`,
			replacement: `case isFromNewPrimary(state, request) && false:`,
		},
	}...)
}
