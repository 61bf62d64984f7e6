# A re-formed standby is promoted below a cut that it has confirmed

**Found by** an independent tester (a model), on failover.

**Symptom.** A standby re-formed its groups from an outdated node while the primary restarted. The primary was then lost during the catch-up, and the promotion lacked a row that the standby had served.

**Cause.** Only an operator's order marked the control group as recovered, on the assumption that a refill ends above every earlier cut. It can end at the primary's checkpoint, and a restarted primary reports no cut.

**Fix.** Every re-formed or emptied standby must reach a watermark that the primary has sent since.

**Test.** `TestStandbyThatHasLostItsCutRequiresItAgain`. The simulator had the assertion, but `TestStandbyDiskLosses` changes roles only after the repair.
`TestPromotionDuringStandbyRepairKeepsConfirmedCut` restarts the primary and promotes as early as possible. Without the fix, 4 of its first 24 seeds failed.
