# An export with a gap added rows for transactions that it had exported whole

**Found by** an independent tester (a model), once, after `node recover` with a standby that had been low on disk.

**Symptom.** Transactions had a complete entry and an incomplete one, so `apply --all` left 7 of 14 entries pending.

**Cause.** If the archive and the log lacked any period after the fork, the shard exported every changed row, even those that the retained commits had written. This explains the symptom, but that run was not repeated on processes.

**Fix.** A row is omitted if it only repeats a put or a deletion of a commit above the gap.

**Cost.** An export with a gap decodes its commits once more.

**What remains.** A key with a retained `Add` still gets a row, whose value may include `Add`s from the gap. So do keys whose hash collides with such a key's, deleted keys beyond 64 KiB per shard, and all keys if a gap appears during the export.

**Test.** `shard`: `TestArchiveWithLateStartIsExportedWithRows`, which had asserted the redundant row.
