# A promotion during a handover left the primary fenced without a deadline

**Found by** a developer (a model), by reading. Shown in the simulator only.

**Symptom.** A switchover had offered the handover when `promote --force` started on the standby, which was lost before its claim. The primary still held the record and reached the witness, but was fenced 40 s later.

**Cause.** The primary withdrew no offer whose fence also answered a promotion, and [ended a lost standby's promotion](switchover-target-lost-after-claim.md) only under a fence of that cause.

**Fix.** It withdraws such an offer too, once the promotion has ended or the standby has been silent for 5 s. The fence then becomes that of the promotion, which the existing rules end.

**Cost.** None. Beside a silent standby it needs deployment version 5, as the end of a promotion does.

**Tests.** `sim`: `TestHandoverEndsWithPromotionOfLostStandby` and `TestPromotionDuringEndedHandoverFails`. `failover`: `TestWithdrawnHandoverKeepsFenceOfPromotion`, with its mutant.
