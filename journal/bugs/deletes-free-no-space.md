# Deleting rows on a full node started no compaction, so writes stayed refused

**Found by** an independent tester (a model), on storage.

**Symptom.** 300 s after every row was deleted, the node still had all 218 MiB of tables.

**Cause.** A full merge was due only when the upper runs exceeded a budget of up to 384 MiB per shard, or after further checkpoints with rows. None come while writes are refused.

**Fix.** While disk space is low, a replica fully merges the partition with the largest share of deleted rows, if the estimated output fits in half of the free space. It waits until the tables that the previous merge replaced are deleted, and for 30 s after a merge has filled the disk. Rows that have not been migrated from Pebble keep its policy.

**Cost.** While space is low, even one deletion may rewrite a partition.

**Tests.** `diskbase`: `TestLowSpaceMergesDeletionsIfTheOutputFits`.
