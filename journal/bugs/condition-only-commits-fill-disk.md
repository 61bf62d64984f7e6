# Commits that only checked conditions filled a disk that was below `min_free_disk`

**Found by** an independent tester (a model), on the clients.

**Symptom.** With 110 MiB free, cross-shard commits of 5,000 conditions filled the disk in 5 s. No checkpoint could then release the log, so deletes failed until space was added.

**Cause.** Admission looked only at mutations, but the record of a cross-shard prepare also holds its read keys and ranges.

**Fix.** Below `min_free_disk`, a leader refuses a cross-shard prepare of a transaction without writes. One delete would evade that, so below half of it, a prepare's reads may take only twice the size of its deletes, plus 1 KiB.

**Regression.** The first version also refused the commit of conditions with which a job finishes, so `delete --prefix` failed after its last row while space was low (`TestPrefixDeletionWorksWithLowDiskSpace`).
A prepare that reads only job rows, with up to 1 KiB of keys, is now accepted.

**Options.**

| Option | Verdict |
|---|---|
| Refuse every prepare without mutations | A conditional delete has such participants |
| Refuse single-shard checks too | Their records hold no reads, and are about as small as the abort record of a refusal |
| Limit the reads of deletes from `min_free_disk` on | A cleanup that reads many rows and deletes a few would be refused while there is space for it |

**Cost.** Those commits get `THROTTLED`. Reads and read-only transactions log nothing, and are unaffected.

**Limit.** Deletes, and the small records of single-shard checks and of refusals, still take log space until the next checkpoints, at whatever rate clients send them. [A later fix](bulk-delete-fills-disk.md) bounds the deletes.

**Tests.** Scenario `condition-only-commits-fill-disk`. `shard`: `TestLowDiskSpaceLimitsLoggedReads`. Two mutants.
