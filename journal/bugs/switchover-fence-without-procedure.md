# A failed promotion leaves the fence of a switchover in place

**Found by** the simulator: `TestRollingUpgrades`, seed 120084 at c57cea32.

**Symptom.** The primary was still fenced 40 s after all faults were healed, beside its standby and without a running procedure.

**Cause.** A forced promotion of the draining primary replaced its switchover, and failed when the control leader changed. Only a running switchover ended a fence of that cause.

**Fix.** No handover has been offered under that fence, so the site resumes as after a cancelled promotion, once its claim is decided.

**Test.** `TestPrimaryResumesAfterFailedPromotionReplacedItsSwitchover`.
