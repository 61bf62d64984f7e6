# The loss of a site during its takeover left the other one fenced

**Found by** an independent tester (a model), from a lead.

**Symptom.** The target of a switchover died after the witness had accepted its claim. Automatic failover never started. A primary that had fenced itself for a promotion also stayed fenced if the standby died before its claim.

**Cause.** Automatic failover considered only a standby without a running procedure, and with a returned notice. Only the standby could end a promotion.

**Fix.** The old primary of a switchover takes over under the usual conditions, whether it is still fenced or already the standby. The target has had no cut, so it has acknowledged commits for at most one lag limit, and the window ends one lag limit after the claim. That site rejoins by itself.
After 5 s of silence, a primary that still holds the record ends the promotion in it. A standby that learns of that fails the promotion, which may have relied on the fence.

**Cost.** Ending a promotion needs deployment version 5. The reported window is wider than the loss, because the start of the target's timeline is unknown.

**Tests.** The scenario `switchover-target-lost-after-claim`. `sim`: `TestSeedsWithLossOfArmedPrimary`, `TestOldPrimaryTakesOverFromLostSwitchoverTarget`, `TestSwitchoverTargetReturnsDuringAutoFailover`, `TestPrimaryEndsPromotionOfLostStandby` and, with a mutant, `TestEndedPromotionReliesOnNoFence`.
