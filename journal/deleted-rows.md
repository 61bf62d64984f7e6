# Deleted rows

## Problem

- After `delete --prefix` of all 640 MB in 8 shards, the tables still had 537 of 615 MiB four minutes later. Merges were driven only by further checkpoints, and exempted 384 MiB per shard.
- The policy took a deletion for one average row, so 600 MiB of large rows among small ones weighed nothing.
- A reverse scan of a prefix with 2 million deleted rows took 94 to 200 ms, and kept doing so. Gaps needed an ascending scan with the same start key, a replica kept 32, and only short scans paid for merges.
- [A bulk delete filled a disk](bugs/bulk-delete-fills-disk.md) that was below `min_free_disk`.

## Options

Only the chosen ones were built, so the others have no measurements.

| Option | Verdict |
|---|---|
| **Drop a range without rows from its runs** | Chosen. A partition may be split anywhere, so the range becomes one without runs, and nothing is written. Rows that expire in key order never take part in a merge. |
| Punch holes into the tables | It would also free scattered rows without spare space. But a full copy verifies whole files, and each older version would need its own ranges. |
| Range tombstones | A new kind of entry in the log, the delta, the tables, feeds and backups. It does nothing for scattered deletes. |
| Look up each deleted row's size at the checkpoint | One read per delete, which is 150,000 a second under expiry. |
| Sample the deletions | It misses a few large rows among many small deleted ones. |
| **Sample the partition's bytes, and look up whether their key is deleted** | Chosen. The estimate holds for any mix of sizes, and takes 64 to 576 blocks per partition. |
| Merge once dead bytes times their age exceed the live bytes | Under steady expiry it would rewrite a large shard about hourly. |
| **A third while deletions arrive, a tenth once they have ended** | Chosen. A third is about where the budget of the upper runs merges anyway, so steady expiry costs no further writes. |

A table spans several partitions, so merging one frees nothing until the others have dropped it too. Each table therefore counts the bytes that it has lost to deletions.
Rewriting every partly dead table would raise the write amplification of a load without deletes, where that is the normal state.

`compact` first used sequence numbers to tell which runs precede the request. That is wrong on paper: a tier merge gives a deletion a newer number, and the old value below it then looks like the only entry.
It walks the range with a cursor instead.

Gaps are now ranges between any two rows, in key order, and a scan uses the first and last eight that it overlaps. The look-ahead for a page's next key had crossed such a gap on every poll.

## Results

Single runs on a busy machine.

| Case | Before | After |
|---|---|---|
| 640 MB deleted in 8 shards | Unchanged after 110 s | The first shards were freed after 88 s. Two checkpoints take nearly all of that. |
| 157 MB of rows of 256 KiB among 240,000 small ones, on an idle shard | Kept, with four times as many | Freed after 112 s |
| Every eighth of those small rows, on an idle shard | Not measured | Freed after 160 s |
| The last 10 rows of a prefix with 2 million deleted ones | 94-200 ms | 3.4 ms |
| Scans of another prefix beside those | 56-132 ms, from 4 | 7 ms, from 13 on a busier machine |
| The heads of 40 queues, after 50,000 deletions in each | Over 3 ms | 1.1 ms, from 0.6 |

A base without deletions runs none of this. `aging -from 14 -to 24 -divisor 100 -periods 2` had write amplifications of 3.16 and 3.98 before, and 3.15 and 4.02 after, in one run each.

## Not done

- A replaced table stays on disk until the replica's next checkpoint, up to a minute later. Only `compact` asks for an earlier one.
- The first scan across a range that is neither dropped nor a known gap still passes every deletion, in the same queue as other scans.
