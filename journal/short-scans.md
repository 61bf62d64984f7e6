# Short scans across shards

## Problem

YCSB E ran at 2,450 operations per second, against 87,400 for point reads. Keys without a hash tag are spread
over all 64 shards, so a scan of 50 rows is 64 reads. A profile showed 72 µs per shard: half in Pebble, and the
rest in starting a job and in copying and sending rows. Each shard returned about 5 rows of 1 KB, six times what
the page needed.

## Options

| Option | Verdict |
|---|---|
| Fewer surplus rows, with the existing refill | A shard whose rows ran out was asked again even if its next key was beyond the page, and one shard at a time |
| **Shards name their next key; ask for the mean plus 1.5 standard deviations; refill in parallel** | Chosen |
| **Short scans of one shard share a job** | Chosen. Growing the stacks of new goroutines had been 6% of the CPU. |
| **Compact a small base once its scans have cost as much as that does** | Chosen. A base with few writes kept up to 20 tables, and a scan seeks in each. Pebble's own read sampling does not weigh the cost. |
| One request per worker that merges its shards | Not built. I estimate a further quarter less CPU, but every read would need routing, locks and confirmation for several shards. |
| Range partitioning | A different product: the shard of a key is its hash tag's |

Server CPU per operation fell from 4.6 and 4.1 ms (two runs) to 2.7 ms (one run), on an overloaded machine.
I measured the three changes only together. What remains is mostly cache misses in 64 seeks. On an idle machine
YCSB E then ran at 7,770 operations per second; the 2,450 above are from a loaded one, so the two do not compare.

## Wrong turns

- My first refill asked every shard for its estimated share of the rest of the page. With 10,000 rows per hash tag,
  each of 20 shards then looked as if it would fill the page. A scan of 100,000 rows took 896 ms; with a limit of
  512 rows per round and growth by four, 471 ms.
- Rewriting the file dropped a call that checks a bound read's leader, which had been added minutes before. The
  simulator failed on its first seeds.

## On partitioned tiers

A scan across hash tags read a block of each of 15 to 30 [runs](partitioned-tiers.md), and took 2.5 to 5 times as long as on the levels.
Figures are from `go run ./internal/testing/aging`, with 12 readers on four cores of a busy machine, so read counts are more reliable than times.

| Option | Reads per scan of 50 rows | Verdict |
|---|---|---|
| Cache the keys of sparse runs' blocks, and read a run only when the scan reaches its next key (commit `99d9fee`) | 10.6 before; 9.6 after 4 s and 8.5 after 20 s, at 10 GB | Removed. A merged run has 1.6% of the keys, so half of all such scans need it anyway, and 50,000 blocks must first be read once. |
| **Merge only the upper runs, once their seeks have cost as much** | 9.5 at first and 3.7 after about 15,000 scans, at 7 GB | Kept. It writes an eighth of what the full merge did. |

The earlier rule had priced a seek as in the page cache, at a tenth of one on the disk, so it never fired on a large shard. It also counted the pages
of long scans, which at the right price would make every backup rewrite the upper runs. A scan now uses a merge at once, not from the next checkpoint on.

Against 4d6bfe6's storage package on a shard aged from 5 to 7 GB. It had three runs, its fewest, and a page cache that was emptied before each measurement but not limited.
Two runs of it, and one to five of the tiers:

| | 4d6bfe6 | Tiers |
|---|---|---|
| 50 rows across tags, one reader, before any merge | 1.1-1.7 ms, 4.2 reads | 0.9 ms, 9.5 reads |
| 4 rows, 12 readers, while the merges begin | 0.9-1.1 ms, 1.8 reads | 2.2 ms, 7.1 reads |
| 50 rows, 12 readers, afterwards | 1.7-2.6 ms, 3.2 reads | 2.3-2.6 ms, 3.8 reads |
| A row of a backup | 0.8-1.1 µs | 0.4 µs |
| A row of a diff over one minute | 49-68 µs | 9-16 µs |
| Restart: open, and first row | 12-14 ms, 13-17 ms | 4 ms, 7 ms. Before a partition's indexes loaded in parallel, 14-46 ms. |

So a burst of scans is still twice as slow for its first seconds, and rare scans keep reading every run.

## Bound scans

`freight-scan` at 40,000 commits/s on one machine had a p50 of 14.8 ms in three runs, against 14.1, 10.6 and 10.7 with 4d6bfe6. Its transactions begin with a scan, so they
paid for the flush intervals and gained nothing from direct reads. A first scan of one shard is now [bound](bound-reads.md), like a `Get`.
Epoch fetches also stopped waiting for the data's writes on a fast network, and the two were not timed separately. Three more pairs, on a busy host, had p50s of
32.1, 17.8 and 21.9 ms with 4d6bfe6, and 21.0, 18.8 and 18.9 now. No quiet host has confirmed that the loss is gone.

## A queue's head

A scan from the start of a queue passed every deleted key that the delta and the tables still had: 7 ms after 59,000 deletions, and 42 ms after 249,000.

| Option | Verdict |
|---|---|
| Compact once scans have passed many deletions | Not built. The newest deletions are in the delta, which no compaction reaches. |
| Remember the empty range with the scan's timestamp, and check the later commits | Rejected on paper. After a bound scan on a deposed leader, a commit can still arrive below that timestamp. |
| **Remember it with a location in the delta, before which the scan has read every commit** | Chosen. The next scan ends the range at the first key that a commit from there on mutates, whichever timestamp is higher. |

Only a scan that has passed 64 deletions records a gap, so other scans decode nothing more. A replica keeps 32 gaps, which need the same start key and an ascending scan.
A rollback drops them all, and a checkpoint those whose location it frees, after which one scan pays in full.

One caller put 100 rows and then scanned and deleted them, for 16 s on three busy cores. In three alternating pairs, the scan's median in the last 2 s was 14.9, 15.0 and 16.1 ms before,
and 1.0, 1.2 and 1.1 ms after. In a run of 80 s it was still 1.1 ms after 882,000 deletions.

## Not changed: 20 rows across 64 shards

On a million rows and three busy cores, 32 callers ran 1,318 such scans a second, against 10,031 in one shard. In reverse they ran 1,261 and 10,805. These are single runs.
A shard costs about 24 µs, of which 45% is its seeks in the delta and the tables, and 28% the event loops. The profile has no hot spot, and one request per worker could save only a part of the latter.
