# A primary that was finalized while fenced stayed fenced after a failed promotion

**Status.** Fixed. **Found by** the simulator: seed 231498 of `TestRollingUpgrades` at commit 3b2b32d7.

**Symptom.** A switchover had fenced the primary when `upgrade finalize` raised the deployment version to 4. The standby was then promoted, which failed after its claim.
With all faults healed, the primary stayed fenced with "the other site is being promoted", and the other site stayed a standby. No site accepted writes.

**Cause.** `maybeCreateRecord` creates the first arbiter record only on an unfenced primary, so this one had no record and no claim ID. It accepted the standby's claim as its first record.
A [reinstatement](failed-promotion-fences-primary.md) names the primary's claim ID. `findFencedClaim` returned zero, which also means that there is nobody to reinstate.
The primary rightly does not reclaim the record, because a repeated `promote` may use the standby's claim.

| Option | Result |
|---|---|
| The fenced primary creates the first record | Not built. The site would decide alone that it is the holder, although it may have been superseded or have offered a handover. Doing so only during a switchover's drain would miss the fence of a promotion. |
| The simulator's operator repeats the promotion | Not built. It only hides the outage. |
| **A primary without a claim ID draws one when it adopts its first record** | Chosen. No format changes. |

**Why it is safe.**

- The ID is random and in no record, so `IsHolder` stays false. The site gets no lease and cannot resume until a record names the ID.
- Only the standby's reinstatement can name it, under unchanged conditions: the standby has an unused claim and gives it up first, and the primary knows that record and is fenced only by a promotion or a sibling.
  Over the link, these conditions never depended on the value of the ID. The witness's path does, and refuses this ID, because the replaced record does not have it.
- A primary on restored disks gains nothing. An unfenced copy from before version 4 already draws a new ID in `maybeCreateRecord`, and then adopts the later record. A fenced copy now reaches the same state, and the same history checks apply.
- A site that has returned its claim has a record, so it draws no new ID.
- `arbiter.pml` identifies the holder by its site, and its reinstatement has no condition on the primary's claim. It already had this step, so the model is unchanged.

**Test.** `TestFailedPromotionReinstatesPrimaryFinalizedWhileFenced`, which fails without the fix.
`TestRollingUpgrades` passed seed 231498 and the seeds 700000 to 702999. With clients running, the steps of the test passed 994 of 1,000 seeds. The other 6 ended in the setup, before the finalization, because the switchover did not start.
