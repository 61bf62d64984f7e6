# An export with a gap added rows for transactions that it had exported whole

**Found by** an independent tester (a model), once, after `node recover` with a standby that had been low on disk.

**Symptom.** Transactions had a complete entry and an incomplete one, so `apply --all` left 7 of 14 entries pending.

**Cause.** If the archive and the log lacked any period after the fork, the shard exported every changed row, even those that the retained commits had written. This explains the symptom, but that run was not repeated on processes.

**Fix.** A row is omitted if it only repeats a put or a deletion of a commit above the gap.

**Cost.** An export with a gap decodes its commits once more.

**What remains.** After a gap, a key with a retained `Add` still gets a row, whose value may include `Add`s from the gap.
Other repeats, as after an export that has restarted without its archive, are deleted when the log is summarized: a row entry with the timestamp, timeline and change of a transaction's entry is redundant. That fails only if the transaction's entry has been purged.

**Rows after an `Add`.** The log could not tell such a repeat from a row with `Add`s from a gap, and kept both. From version 5, an entry records that no gap precedes it: it is from an unbroken
archive, or from the memory of a former primary whose base has been exported. A row that repeats an `Add` of such an entry is deleted. This costs 3 bytes per part of an entry.
Letting the restarted export omit its rows was rejected, because the replica cannot know that the log still has the first export.

**Test.** `shard`: `TestArchiveWithLateStartIsExportedWithRows`, which had asserted the redundant row, and `TestExportSaysWhetherCommitFollowsGap`.
`reconcile`: `TestRowThatRepeatsTransactionIsNoEntry`, and `TestRowThatRepeatsExportedAddIsNoEntry`, which was an expected failure. Two mutants.
