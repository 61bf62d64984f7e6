package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "A5 a failover ignores what the witness hears", test: "TestPrimaryThatIsHeardIsNotReplaced",
			original:    `t.RemoteNodeSilence, witnessSilence) >= delay`,
			replacement: `t.RemoteNodeSilence, witnessSilence+delay) >= delay`,
		},
		{
			name: "A5 a failover counts only the control leader's messages", test: "TestPrimaryThatIsHeardIsNotReplaced",
			original:    `d.otherSite.probedAt, d.otherSite.wasProbed = d.clock, true`,
			replacement: `d.otherSite.wasProbed = false`,
		},
		{
			name: "A5 the witness counts its own outage as silence", test: "TestPrimaryThatIsHeardIsNotReplaced",
			original:    `max(c.recordContact(request.Site, request.InstanceId, now), c.evictedTime)`,
			replacement: `c.evictedTime`,
		},
		{
			name: "A5 a failover replaces a primary that has continued alone", test: "TestStandbyWithObstacleIsNotPromotedAutomatically",
			original:    `case t.computeLossWindow().Bound == pb.LossWindow_OPEN_ENDED:`,
			replacement: `case false:`,
		},
		{
			name: "A1 the witness accepts a late claim", test: "TestLateClaimFencesNoPrimary",
			original:    `&& !isLateClaim(request, now)`,
			replacement: `&& true`,
		},
		{
			name: "A1 a standby uses a claim that it has returned", test: "TestStandbyUsesNoClaimThatItHasReturned",
			original:    `t.editArbitration().ClaimId = 0`,
			replacement: `t.editArbitration()`,
		},
		{
			name: "A1 an unused claim continues a replaced timeline", test: "TestFailedPromotionOfReplacedPrimaryResumesNoOldTimeline",
			original:    `case t.hasUnusedClaim() && t.state.Remote`,
			replacement: `case false && t.state.Remote`,
		},
		{
			name: "A1 restored disks vote again", test: "TestRestoredPrimaryDecidesNothingWithWitnessAlone",
			original:    `if isUnchecked && t.getRecord().HasEnrolledWitness()`,
			replacement: `if isUnchecked && false`,
		},
		{
			name: "A5 a late heartbeat ends the consent to a detachment", test: "TestOnlyRunningSiteEndsConsentToItsDetachment",
			original:    `&& t.Remote.Suspension.GetKnownNoticeId() == t.state.Suspension.GetNoticeId()`,
			replacement: `&& true`,
		},
		{
			name: "A1 the witness need not know the claim of a recovery", test: "TestGivenUpMajorityWithWitnessBlocksRecoveryAndPromotion",
			original:    `!t.authorizePromotion() || t.awaitsRevocation()`,
			replacement: `!t.authorizePromotion()`,
		},
		{
			name: "A1 a recovered site votes for its given-up nodes", test: "TestGivenUpMajorityWithWitnessBlocksRecoveryAndPromotion",
			original:    `return t.getRole().IsStandby() && (mayFollowRecovery`,
			replacement: `return false && (mayFollowRecovery`,
		},
		{
			name: "A3 a standby is re-formed beside its silent majority", test: "TestRecoveryOfStandbyWithSilentMajorityNeedsOverride",
			original:    `if allowsUnreportedLoss || !placement.IsMajority(state.Control`,
			replacement: `if true || !placement.IsMajority(state.Control`,
		},
		{
			name: "H7 only an order marks a re-formed standby", test: "TestStandbyThatHasLostItsCutRequiresItAgain",
			original:    `record.MarksRecovery = !a.knowsConfirmedCut()`,
			replacement: `record.MarksRecovery = a.env.Now() < a.lifecycle.orderExpiry`,
		},
		{
			name: "A2 a restarted primary enrolls a sealed witness", test: "TestRestartedPrimaryEnrollsNoSealedWitness",
			original:    `isSuccessor && t.Arbiters.HasRunSinceGrant`,
			replacement: `isSuccessor`,
		},
		{
			name: "A2 the seal of any session suffices", test: "TestOldSealEnablesNoSecondPrimary",
			original:    `witness.GetSealedSession() == record.WitnessSession`,
			replacement: `witness.GetSealedSession() != 0`,
		},
	}...)
}
