# After an unnoticed revert or a failback, `apply --all` mixed two histories

**Found by** an independent tester (a model), on reverted disks. The case without a failback was a known issue.

**Symptom.** The standby had received bookings above its cut. The primary was reverted, and booked the same berths again. `apply --all` applied both.

**Cause.** Both had one timeline and one fork. The collector separated them only if the promotion knew of the lost history, and only for the other site's batches. After a failback, the former primary merges its own.

**Fix.** A primary that has lost nothing exports every commit that its standby does. So lost batches and chunks record whether a standby has exported them, and a primary's chunk replaces the standby's, never the reverse.
Entries with a chunk from only the standby are a history of their own. Even blind puts of the two need a review, because their timestamps may have been issued twice. A purge keeps that bit in the mark. It needs deployment version 5.

**Version 4.** Entries that are merged at version 4 lack that bit, so [they need their IDs](unfinalized-merge-mixes-histories.md).

**Rejected.** Lowering the fork after every promotion would send each lost insert to a review.

**Cost.** A standby's chunk is merged on the condition that it is absent, so merging it again takes a read. If the primary cannot export a commit, as after destroyed shards, that entry makes the primary's entries on its keys need a review.

**Tests.** `TestUnnoticedRevertKeepsEntriesOfTwoHistoriesApart`, which was an expected failure, `TestPurgeKeepsEntriesOfTwoHistoriesApart`, `TestStandbyChunkReplacesNoRow` and `TestLostBatchSaysWhetherAStandbyHasReceivedIt`.
