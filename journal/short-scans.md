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
