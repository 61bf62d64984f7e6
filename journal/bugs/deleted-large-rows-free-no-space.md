# On a full node, deleting a few large rows among many small ones started no merge

**Found by** an independent tester (a model), on storage.

**Symptom.** Writes stayed refused after 99.9% of the bytes were deleted.

**Cause.** The output of a merge was estimated from the share of deleted rows, as if all had the same size, so it seemed not to fit.

**Fix.** If no estimate fits, the replica reads the partitions with deletions, and merges the first whose remaining rows fit uncompressed.

**Cost.** While space is low, such a partition is read once after each checkpoint that changes it.

**Tests.** The scenario `deleted-large-rows-free-no-space`, and `TestLowSpaceMergesDeletionsOfFewLargeRows` in `diskbase`.
