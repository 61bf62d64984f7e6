# A bulk delete below `min_free_disk` fills the disk

**Found by** an independent tester (a model), on the clients.

**Symptom.** A node with 2 million rows and keys of 86 bytes was just below a `min_free_disk` of 128 MiB. `delete --prefix` filled its disk in 10 s. Checkpoints then waited for space, and deletes were refused until space was added. The default of 1 GiB showed the same with keys of 400 bytes.

**Cause.** A deleted key takes space three times before a merge frees its row: in the log, in a run, and in the checkpoint's key list.

- Deletes are admitted until the deltas are full, however little space is free.
- A merge rewrites a whole partition, and starts only if the remaining rows fit in half of the free space. The job deletes on 16 shards at once, so their runs can fill the disk before any merge fits.
- The merges of several shards each count on the same half.
- Key lists keep their budget of 1 GiB at low space. If rows consist mostly of their keys, the lists take what the merges free.

**Attempts.** Each has one run of the tester's case, on one node. None was kept.

| Change | Result |
|---|---|
| At low space, refuse deletes while the leaders' deltas exceed their share of an eighth of the free space | The log stayed below 60 MiB, but runs and key lists filled the disk after about a minute |
| That, and a job that deletes one shard at a time | The disk did not stay full, but fell to 3 MiB free, and the job took over 2 minutes. With keys of 1,000 bytes, the key lists took all the freed space. |
| The refusal, one merge at a time, and key lists of at most 5% of the tables at low space | Passed, with at least 57 MiB free, because dropping the key lists freed about 190 MiB |

The last one only spends the key lists once. With the lists already dropped and 110 MiB free, it still filled the disk with 100,000 keys of 1,000 bytes on two shards.
It also makes replicas and the standby need a full copy instead of a row diff, just when space is short.

**Fix.** The deletion now takes no net space, so it depends on no reserve that can be spent.

- A [range without rows is dropped](../deleted-rows.md) from its runs without writing a table. That frees the deletions' own runs at the next checkpoint.
- Key lists keep the size that they had when space became low, or an eighth of the free space. They are not discarded, so row diffs keep working.
- Leaders accept deletes only while the node's deltas are below a quarter of the free space, and charge each one at once.
- The merges of all shards reserve their output from one half of the free space.

The case that the third attempt had failed, with no key lists left and only 50 MiB free, took 109 s on 2 shards and 112 s on 32. At least 16 and 10 MiB stayed free, and no write waited for space.

**Limit.** Scattered deletions are freed only by a merge. If the rest of their partition does not fit, deletes are refused once the space is used up, and the disk does not fill.
A follower or standby that alone is short of space is bounded by its own rules, not by the leader's.

**Tests.** Scenario `bulk-delete-fills-disk`, `TestLowSpaceDeletionTakesNoSpace` and `TestDeletesAtLowSpaceStayWithinAShareOfIt`.
