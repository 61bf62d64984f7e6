# An export with a gap added rows for transactions that it had exported whole

**Found by** an independent tester (a model), once, after `node recover` with a standby that had been low on disk.

**Symptom.** Transactions had a complete entry and an incomplete one, so `apply --all` left 7 of 14 entries pending.

**Cause.** If the archive and the log lacked any period after the fork, the shard exported every changed row, even those that the retained commits had written. This explains the symptom, but that run was not repeated on processes.

**Fix.** A row is omitted if it only repeats a put or a deletion of a commit above the gap.

**Cost.** An export with a gap decodes its commits once more.

**What remains.** A key with a retained `Add` still gets a row, whose value may include `Add`s from the gap.
Other repeats, as after an export that has restarted without its archive, are deleted when the log is summarized: a row entry with the timestamp, timeline and change of a transaction's entry is redundant. That fails only if the transaction's entry has been purged.

**Test.** `shard`: `TestArchiveWithLateStartIsExportedWithRows`, which had asserted the redundant row. `reconcile`: `TestRowThatRepeatsTransactionIsNoEntry`, and the expected failure `TestRowThatRepeatsExportedAddIsNoEntry`.
