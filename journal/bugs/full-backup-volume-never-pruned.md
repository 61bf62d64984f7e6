# A continuous backup on a full volume deleted nothing, even with a shorter `--retention`

**Found by** an independent tester (a model), on reports and messages.

**Symptom.** It only retried the next segment, with "no space left on device".

**Cause.** It pruned only after it had stored a segment.

**Fix.** It also prunes when a segment cannot be stored.

**Cost.** None.

**Tests.** `continuous`: `TestFullStoreIsPruned`.
