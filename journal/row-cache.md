# A row cache that keeps the counters

## Problem

The cache was one log in approximate LRU order. In the large run a leader reads 1,800 shipments and invoices a second
that it will not read again, each four times the size of an account. They evicted the accounts, which every `Add`
must read, although all 44,000 accounts of a shard take under 4 MB. Each checkpoint also appended every changed account again.

## Options

| Option | Verdict |
|---|---|
| S3-FIFO or TinyLFU admission | Rejected on paper. The hot set moves every 10 s, and an account of the tail is read every few minutes, which is longer than their history reaches. Neither looks at a row's size. |
| Probation and protected logs | Kept for other rows. Alone, it leaves the tail of the accounts in probation. |
| **A third log for integers, updated in place** | Chosen. It has half of the capacity, and any log borrows what the others leave. |

A row is promoted only by a hit in the older half of its probation. The read and the rewrite of one transaction
therefore do not promote it, and a cache that holds everything copies nothing.

Lookups per commit for one shard's share of `freight` at scale 28, seconds 60 to 180 of a trace that drives only the cache:

| Cache per leader | Accounts, before | Accounts, after | Other rows, before | Other rows, after |
|---|---|---|---|---|
| 5 MiB | 0.278 | 0.129 | 0.745 | 0.755 |
| 14 MiB, as in the large run | 0.234 | 0.050 | 0.741 | 0.741 |
| 40 MiB | 0.164 | 0.050 | 0.729 | 0.729 |

The 0.050 are first reads. No policy can help the other rows: their popularity is too flat.

## Totals in place of operands

A checkpoint that finds a counter in the cache now writes its total as a `Put`. A later lookup stops at that table, where
operands make it read every run down to the last `Put`. Replicas then differ in their tables but not in their rows.
This was not timed by itself.

## The next leader

A new leader had no index of its delta, which it built on the event loop in 25 to 65 ms, and an empty cache. The follower
that campaigns first now keeps the index, and loads up to 160 of the counters that its checkpoints add to per second.

I had expected the cold cache to matter most. By the trace it adds only about 1,500 lookups to a shard's first second, on top
of 1,900. Warming both followers would have taken a second copy of the counters for no failure that is likely.

## Stalls

Execution traces showed single batches of 22 to 38 ms in which a hash index was rebuilt. An index is now 64 tables that are
rebuilt one at a time.
