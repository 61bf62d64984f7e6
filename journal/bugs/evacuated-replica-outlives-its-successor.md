# An evacuated replica competed with its successor

**Found by** independent testers (models), on the standby and on suspected losses.

**How it showed.** A standby node returned after or during its evacuation, with all disks intact.

- After a second evacuation, a node deleted the only current replica of a shard and copied an old one. In one variant `promote` then printed "Done", and 9 of a confirmed transaction's 40 rows were gone.
- A node that resumed within 0.5 s of the re-formation dropped the outage log, or released its segments, and was then deleted. `promote --force` refused for good.
- An obsolete replica reported that it read an outage log, and the cut waited for it until the primary refused all writes.

**Cause.** Nothing recorded which Raft lineage was the shard. The placement, Raft terms and an in-memory map each decided that.

**Fix.** `SiteState.formations` names a term that the valid lineage contains (O4).

- The best survivor requests the formation, with its state version and its cut. The control leader records it only if both are current, with no cut in flight.
- The recorded founder then re-forms the group from the state alone, so a crash needs no second grant from the primary. It ignores the old leader from its request on.
- The control leader discards the reports of other lineages. A voter without the term is deleted, after the usual export, and cannot order a deletion.
- Only a shard's only possible host releases segments.
- If that host has lost the formation with a reverted disk, its lineage is recorded instead. So is [each led shard's](late-finalization-deletes-current-replica.md) once a site that version 4 has evacuated reaches version 5.
- A promotion with a stale shard fails after 30 s, and a repeated one is refused.

A lower bound on the term, the first design, is not enough: an old sole voter skips above the term of a learner that answers it. No code was written for it.

**Cost.** Two control commits per batch of re-formations, and a re-formation now needs a control leader. No evacuation starts below deployment version 5, where `node remove` still re-forms without a record.
The other survivors of a lost majority are copied again within the site.

**Test.** `TestPrimaryLossAmidEvacuations` promotes the standby before the primary returns, which the simulator had never done. Its first version failed 2 of 60 seeds without the fix.
The scripts in `sim/formation_test.go`, `TestOnlyRecordedFormationMovesCut` and `TestPromotionDoesNotSucceedWithStaleShard` catch the mutants named O4.
