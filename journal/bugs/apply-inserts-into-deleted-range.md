# `apply --all` inserted a lost row into a deleted range

**Found by** an earlier review (a model), as a documented limit. An independent tester (a model) reproduced it.

**Symptom.** A client deleted a shipment's prefix on the new primary. A lost event of that shipment then appeared.

**Cause.** Range deletes and delete jobs left tombstones only for the rows that they had found.

**Fix.** From deployment version 5, each shard of a deleted range writes a range tombstone while it records deletions. A delete job's cursor holds its range, and has the same effect. Tombstones are filed by hash tag, or else by shard, so an absent key needs two scans. The apply validates those scans, which catches a concurrent deletion. A fork from before version 5 has no such record, so its inserts need their IDs.

**Rejected.** A job that deletes each page by a range delete would conflict with concurrent writers. One row per prefix would need a read for each prefix of each key.

**Cost.** Two scans for each absent key of an entry, or one of all range tombstones beyond 16 buckets. Their length grows with the distinct ranges deleted since the fork. Frequent range deletes without a hash tag can make an insert's apply fail with a conflict. A delete job commits once more per shard. The speed was not measured.

**Test.** `reconcile`: `TestApplyInsertsNoRowIntoDeletedRange`, `TestKeyInDeletedRangeCountsAsChanged`, `TestRangeDeletionDuringApplyIsNoticed`. `sim`: `TestApplyOfLostRangeDeleteKeepsLaterWrites`.
