# Storage layout

## Problem

At 150,000 transactions per second, 256 replicas apply 1.1 million commits per second, about one row each.
Each microsecond per replica commit is 7.5 µs per transaction, of a budget of 130. A plain Pebble write with
its compactions was known to cost 7 to 15 µs, and a `Get` 10 to 50.

All figures are from `BenchmarkFreight` (µs and bytes per commit on one replica) unless stated. The machine
was shared, at load averages from 4 to 90, and the same binary measured 8.4 and 10.2 µs minutes apart. Compare
CPU figures only within one table. Byte counts repeat. Most rows are single runs.

## Structure

| Choice | Alternative | Reason |
|---|---|---|
| One version per key on disk, newer ones in memory | MVCC versions on disk, with a rewind after failover | Not built. Every rewrite of a hot key would reach the disk. Pebble has no compaction filter, so old versions need a second write to delete. A rewind would search tables, where dropping the delta's tail does not depend on the data size. |
| The delta is append-only byte segments | A skip list or B-tree of versions | Not built. A follower only copies bytes. Jobs read the segments without locks, and the garbage collector has nothing to scan. |
| The hash index is built at the first read | Always maintained | Three of four copies never read by key. The price is 25-65 ms per shard when a follower takes over. |
| Jobs sort segments and cache the result | An ordered index on the event loop | Writes pay nothing. Scans and the next checkpoint share the sort. |
| `Add`s reach Pebble as merge operands | Reading the base in each checkpoint | No reads. A scan of hot counters pays instead: 60% of its time is Pebble folding one operand per table. |
| One Pebble per shard | One per node | [Compacts half as many bytes again](#databases-and-checkpoint-interval). A shard's recovery, deletion and snapshots stay independent, and its levels are sized by its own data. It costs 250 KiB and 6-10 ms to open, and needed one compaction scheduler for the node. |
| Ingested tables | Sorted batches | Earlier measurement on 10 million random keys: 6.8 against 8.6 µs, write amplification 2.9 against 4.2. |
| Metadata and key lists in side files | Inside Pebble | A tombstone for an old 500 KB blob and a new blob in one table overlap every blob between them, so compactions would rewrite them all. An idle checkpoint does not touch Pebble. |

## The write path

120 simulated seconds with one full compaction, run one after the other:

| Change, cumulative | CPU | Bytes |
|---|---|---|
| First version: 16-byte key prefixes, binary heap, columnar tables, 4 KiB blocks | 10.2 | 280 |
| Digit sort and tournament tree | 8.8 | 280 |
| 256 KiB write buffer | 8.3 | 280 |
| Prefetch in the merge | 8.3 | 280 |
| Row tables with Snappy instead of columnar tables with MinLZ | 6.3 | 299 |
| Instead of row tables: columnar with 16 KiB blocks | 7.0 | 264 |

Wrong guesses:

- I expected keys to start with random bytes, and cached 16 of them per entry. Real keys start with a namespace
  and a table name, so every comparison went on to the full key. Sorting and merging took a quarter of the time.
- I expected MinLZ to win, and it compresses about a third faster. But it needs columnar tables, whose writer passes
  each block to another goroutine, and that cost more.
- Prefetching moved time between functions without a measurable gain in total. A random memory access takes
  about 550 ns on this machine. It stayed, for values only, since its misses overlap.
- Huge pages for the heap changed nothing here: 6.44 against 6.37.

Compaction settings, 600 simulated seconds, with the runs of each table in parallel:

| Tables in L0 before a compaction | CPU | Bytes |
|---|---|---|
| 4 | 10.5 | 717 |
| 12 | 8.3 | 452 |
| 12, with a 32 MiB base level and 16 MiB files | 8.5 | 517 |
| 24 (14 tables were still uncompacted at the end) | 7.4 | 304 |

| Format | CPU | Bytes |
|---|---|---|
| 12 tables, columnar below L0 | 7.0 | 390 |
| The same with value separation | 6.7 | 331 |
| 20 tables, 256 MiB base level, columnar below L0 | 6.6 | 301 |
| The same with row tables everywhere | 6.3 | 313 |

Value separation first appeared to write only 280 bytes, because I had counted tables and not blob files. It
also works only in part: Pebble separates values when it flushes, or when no input has blob references, so
ingested values mostly stay inline. It is off. For shards of tens of GB it deserves another measurement.

The choice is row tables, 8 KiB blocks and 14 to 20 tables by shard number. This has a side effect on
benchmarks: a run of 60 s on a new cluster sees no compaction. The sustained cost is 5.0 µs and 358 bytes, against
3.2 µs and 157 bytes before the first one. Uncompressed tables were not measured; they would double the bytes.

## Databases and checkpoint interval

Commit `b8faf42` ingests the same 60 checkpoints of 16 shards into one database each, and into one for all. Single runs:

| Databases | Compacted bytes per row | CPU per row |
|---|---|---|
| One per shard (kept) | 215 | 4.1 µs |
| One per node | 325 | 5.0 µs |

`BenchmarkFreight` with `-freight.interval`, 600 simulated seconds, side by side:

| Checkpoint interval | CPU | Bytes | Commits in the delta, at most |
|---|---|---|---|
| 5 s | 8.5 | 553 | 10 s |
| 10 s (kept) | 6.0 | 358 | 15 s |
| 20 s | 4.7 | 231, with 15 tables still to compact | 25 s |

The longer interval is cheaper, but at the peak its deltas would take the memory that lets checkpoints wait for a
[slow disk](disk-priority.md), and a restart would replay two thirds more.

## The read path

The benchmark had loads at a seventh of the cost. A profile of the running cluster at 50,000 transactions per
second disagreed. Of 156 CPU seconds in storage, scans took 49, loads 37, checkpoints 32 and applying 23. The
benchmark had no audit.

| Change | Effect |
|---|---|
| Sorted runs hold their keys and amounts contiguously | Merging in the cluster profile: 22 s to 10 s |
| A Bloom filter of the whole base, built by a checkpoint once absent keys are read; read-ahead into a cold row cache; the row cache budget goes to leaders only, at twice the size | Together: reads that go to the base fell from 57% to 5%, and point lookups in the cluster profile from 35 s to 10 s. Read-ahead took 14 s of that back, while caches warmed. |
| The same at the earlier cache size of 32 MiB (600 s) | 53% to 25% |
| Segments of up to 1 MiB instead of 256 KiB | Short scan 117-182 to 96-152 µs, account scan 12.1-13.9 to 11.3-12.2 ms, checkpoints unchanged |
| Scans reuse the view's iterator | Short scan 102-118 to 74-98 µs |

The second cluster profile had 118 s in storage, but the machine was overloaded and the run reached only
45,000 transactions per second, so it shows proportions only.

## Row diffs

Key lists are prefix-compressed side files. For 200 changed rows of 51,200 bytes,
a diff moved 55,449 bytes, with 1,000 rows in the base and with 140,000. Without lists, two levels of range
digests moved 446,625 bytes of the 36 MB.

A diff by digests resets the receiver's key history. A key that changed and changed back does not differ, yet
a third replica that stopped in between needs it.

## What is left

- Pebble is about half of the remaining cost. I estimate 2 to 2.5 µs less per commit with a purpose-built
  table format and merge, and did not build one.
- Data larger than memory was tested only against the process's caches, with the tables in the page cache.
- The race build found a real bug: Pebble's `vfs.File.Write` may overwrite its argument, which was the
  caller's metadata.
