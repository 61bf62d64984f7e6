# `status` advised commands that were refused, had already run or would lose commits

**Found by** an independent tester (a model), on the status page, in a browser.

**Symptom.** It advised `node remove` in a site without a spare node, `standby suspend` on a replaced primary and with the limit lifted, and `site set-replicas 3` after that had run.

**Cause.** Next steps were constants, and the last was part of the promotion's stored result.

**Fix.** A removal is advised only if the command's own check passes. A suspension is advised only while the limit is in force and no successor is known, and with a silent link only on the condition that there is none. The status drops the advice from a promotion's result once it no longer applies.

**Cost.** None.

**Tests.** `health`: `TestRemovalIsAdvisedOnlyIfAccepted`, `TestSuspensionIsAdvisedOnlyIfItHelps`. `failover`: `TestPromotionAdvisesMoreReplicasOnlyUntilTheyAreSet`.
