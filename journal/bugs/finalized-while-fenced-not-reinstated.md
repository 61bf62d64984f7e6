# A primary that was finalized while fenced stays fenced after a failed promotion

**Open.**

**Found by** the simulator: seed 231498 of `TestRollingUpgrades` at commit 3b2b32d7.

**Symptom.** A switchover had fenced the primary when `upgrade finalize` raised the deployment version to 4. The standby was then promoted, which failed after its claim.
With all faults healed, the primary stayed fenced with "the other site is being promoted", and the other site stayed a standby. No site accepted writes.

**Cause.** `maybeCreateRecord` creates the first arbiter record only on an unfenced primary, so this one had no record and no claim ID. It accepted the standby's claim as its first record.
A [reinstatement](failed-promotion-fences-primary.md) names the primary's claim ID. `findFencedClaim` returned zero, which also means that there is nobody to reinstate.
The primary rightly does not reclaim the record, because a repeated `promote` may use the standby's claim.

**Workaround.** Repeat `plimsoll promote --force` on the standby. The test checks that this site then serves.

**Options, both untried.** The fenced primary could create the first record, or only draw a claim ID for the standby to reinstate.
Either changes who may hold the record, so it needs a check against a primary on restored disks and against `arbiter.pml`.
Repeating the promotion in the simulator's operator would only hide the outage.

**Test.** `TestFailedPromotionReinstatesPrimaryFinalizedWhileFenced`, an expected failure. If the upgrade is finalized before the switchover, the same steps reinstate the primary.
