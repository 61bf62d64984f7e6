# Reserving the write path's memory

## Problem

A node measured its resident memory and took any shortage from the row cache and then from the deltas. But the shortage
is largest when the node is behind and its queues are long. The deltas' bound then fell below what they held, writes were
refused, and the retries lengthened the queues. In the large run the bound fell from about 800 to 400 MiB. Metrics explained
1.3 of 3.8 GiB, and one node refused 30,000 requests a second while another refused none.

## Where the memory was

A primary of the large run with a budget of 4 GiB, on Pebble's levels, from `plimsoll_resident_bytes` and a heap profile:

| Part | MB | Finding |
|---|---|---|
| Deltas | 730-1,160 | About a quarter had not been counted: sorted runs, the hash index's empty slots and spare capacity |
| Outside the Go heap | 910-1,000 | Pebble's block cache of 430 MB, in the C allocator. A standby, which reads little, had 275. |
| Garbage and free pages | 920-1,130 | |
| Outcomes | 250-280 counted, about 400 real | A bucket closed at 3,000 entries and its map doubled at 3,072. Transactions that were decided late pushed nearly all over. It now closes at 2,500. |
| Row cache | 160-450 | |
| Other live memory | 520-630 | Includes the uncounted outcomes, and 67 of key filters |

## Changes

- The deltas' bound no longer depends on measured memory. Only caches and backlogs shrink. The bound is 35% of the
  budget instead of 30%, because it now counts all of the deltas' memory.
- Workers had equal budgets but 6 to 10 replicas. Half of the bound now follows the replicas and half the use, so the sum
  is constant, a busy worker gets more, and no worker can take all.
- A worker whose deltas stay above 90% for 0.5 s reports a load of 100% and sheds leaderships. One above 75% accepts none.
  When the standby lags, all fill together and nothing moves.
- A follower that was current accepted every entry, whatever its memory. With its leaderships gone nothing would have bounded
  it, so above 125% it now falls behind while its checkpoint runs.

The shrinking had a purpose: it kept a node with 1,000 overloaded connections within its budget. That now rests on the bounds of
requests, responses and connections themselves.

One of three local primaries with 256 MiB beside two with 2 GiB, 6 shards, `freight-heavy` at 4,000 a second for 25 s. Single runs on a shared machine:

| Version | Commits/s | Misses | p99 | The small node's leaderships and peak memory |
|---|---|---|---|---|
| 4d6bfe6 | 2,385 | 35,339 | over 5 s | 2, 323 MiB |
| With these changes | 4,000 | 0 | 32 ms | 0, 268 MiB |

At full size these were measured only together with the [pins](pinned-snapshots.md) and the [row cache](row-cache.md), in
[large-run.md](large-run.md). An earlier experiment that only fixed the bound had 0, 0 and 159 misses in three cold runs, against up to 182,630.
