# A standby served a lost `min_timestamp` just before a continuation

**Found by** a developer (a model), by reading. Shown in the simulator only.

**Symptom.** The primary was restored from copies, and lost a commit that the standby never had. A standby read with that commit's timeline and `min_timestamp` succeeded without its row.

**Cause.** Restored shards close the lost timestamps anew. The standby [refuses such a read point](read-point-survives-restore.md) only once it has entered the continuation,
and nothing ordered the summary that names it before the batches and digest vectors.

**Fix.** A digest vector names the timeline's last restore, and a standby that has not entered that continuation ignores the vector. So its cut stays below the restore until it has.
A node adopts a cut only after the state that precedes it.

**Cost.** One field, from deployment version 5. After a restore, the cut advances only once the standby has replicated the continuation.

**Test.** `TestStandbyServesNoLostMinTimestampBeforeContinuation` in `sim`, with its mutant.
