# Applying records

## Problem

In a profile of three primaries at 150,000 commits/s, applying entries took 13% of the CPU time, checkpoints 11%, the audit's scans 5%, shipping 3%, and compressing entries and the log writer 2.7% each.
That profile already has the change below. Before it, `kv.CutField` alone was 12% of the instructions of `BenchmarkApply`.

## Changes

Instructions are from Cachegrind, for a whole run of each benchmark with its setup, and `-benchtime 1x`.

| Change | `BenchmarkApply/leader` | `BenchmarkFreight`, 25 s and 3 copies | Verdict |
|---|---|---|---|
| None | 10,475 million | 7,239 million | |
| Fields below 16 KiB are located by an inlined function, and each record is decoded once for both prefetching and applying | 9,104 million | | **Kept** |
| That, and loads read ahead only while an eighth of those rows are new to the cache | | 6,911 million | Dropped |

Of the last row's 328 million, about 250 million are `kv.CutField`, so the limit on read-ahead gained at most 1%. It also raised the loads per read from 0.046 to 0.057, and a client waits for each.
I had expected more, because 98% of the rows read ahead [are cached after 40 s](storage-cost.md#loads). But by then there are few loads.

## What stands in the way

- MinLZ is 14% of the instructions of applying, and 28% of those of `BenchmarkFreight`. Its faster level saves 0.2 µs per commit and copy, and writes 11% more.
- The leader could keep the records of its own entries instead of decompressing them. That is a third of 1.9% of the CPU time, and was not built.
- The rest is cache misses without a hot spot. Waiting in prefetches is 7.4% of a primary, and no function of `storage` or `shardstate` has more than 1.3% by itself.
- Each of three replicas sorts, merges and compresses the same rows. Only [receiving tables](partitioned-tiers.md) would remove that.
