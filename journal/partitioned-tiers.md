# Partitioned tiers

## Problem

Pebble's levels write a byte of a 94 GB shard about 11 times, which is about 2.5 cores and 300 MB/s on a node with 32 replicas.
[Tuning them](larger-than-memory.md#compactions-at-94-gb) had gained 13% at best. The targets were a write amplification of at most 6
and a space amplification of at most 1.2, with 0.5 B of memory per key.

## The benchmark

`go run ./internal/testing/aging -from 14 -to 20` loads a replica with all five kinds of rows, and applies the checkpoints of one of 64 shards at
150,000 transactions per second until it has grown to the second size. Write amplification is all bytes written, divided by those of the checkpoints' tables and
key lists. Space amplification is the highest size of the tables after any checkpoint, divided by that of a fresh load of as many rows; key lists add up to 0.05.
The first period of a run fills the upper runs or levels, and does not count.

`-divisor N` divides all sizes and rates, and keeps the number of runs. Such a model counts writes well. It overstates reads, CPU and index
memory, since blocks and read-ahead keep their size. All figures are single runs, on a busy machine unless stated. Byte counts repeat.

## Designs

Write amplification, by period. `-format 1` selects the levels. Their tables are 14% larger for the same rows.

| Size | Levels, model | Tiers, model | Tiers, full size | Space amplification of the tiers |
|---|---|---|---|---|
| 6 GB | 6.9-7.9 | 4.6-4.8 | 4.4 | 1.13 |
| 20 GB | 7.2-8.8 | | 4.8-5.7 | 1.10 |
| 50 GB | 9.0-11.6 | | Not reached | |
| 94 GB | 10.8-11.1 | 5.2-5.5 | | 1.11 |

At 94 GB (`-from 64 -to 100 -periods 3 -divisor 25`), the tiers write 1,690 to 1,800 B per transaction of the shard, and the levels 3,970 to 4,110 B. The tiers hardly depend on the size,
because the budget fixes the cost of the last merge. Their merges took 13 to 14 µs per transaction and read 1,440 to 1,730 B at 20 GB, which is one core for 32 replicas.

The run for 50 GB, on an idle machine and with compression spread over several cores, got from 43 to 47 GB in its eight minutes. Its upper runs had not reached their budget,
so its 2.6 is no steady state. It was slower than I expected. I suspect the load's 300 or more partitions, for each of which a checkpoint reads a block to measure its run.

**Building tables on one replica** (commit `c6c6192`, reverted by the next) streams each compaction's output over TLS to a follower, which checks and writes it.
At 1.4 to 1.8 GB, the follower took 1.5 to 2.1 µs per commit, and the builder 7.6 to 8.7 with the sending. So three replicas would save about half of their
compaction CPU, or a third of a core per node at 94 GB. It saves no disk write, which was the target. It would add about 70 MB/s to each node's traffic, and replicas would have to
checkpoint at the same timestamps. Not kept, but full copies use the idea.

**Tiers inside Pebble** were not built. Its levels hold one run each, it cannot be told which L0 tables to merge, `IngestAndExcise` changes open snapshots, and lookups would still
go through its block cache. Outside it, a manifest is a few fields of the `STATE` file that already existed, a snapshot is a reference count, and a pin is a copy of those fields.

**Pebble's table format** took 603 to 651 ns and 160 B per row to write. The new one takes 407 to 475 ns, with a trial decompression of every block, and 141 B
(`BenchmarkTableFormats` in the same commit). What decided is that Pebble's checksums cover the compressed bytes, and so certify a faulty compressor's output. Pebble remains
for the first release's format, and as the file system interface with its crash simulation.

## The policy

A checkpoint has 7 MB, so the last merge must be fed by two tiers: 17 checkpoints make a run, and 17 of those a larger one. That is three writes, less the overwritten rows.
Merging a partition's runs with its bottom adds the rest.

| Choice | Reason or effect |
|---|---|
| Tiers end by the number of checkpoints, in all partitions together | Counting runs per partition would let them drift apart, and a cold partition would keep every shared table on disk. Not built. |
| One budget for all upper runs, not a ratio per partition | Partitions that were loaded together would come due together. With a budget, space and filter memory stay level. |
| Merge the partition with the most upper bytes times age, per byte of bottom | By calculation it minimizes writes for the budget. Not measured alone. |
| First version: upper runs at 20% of the bottoms | Write amplification 4.4 to 4.8 from 40 to 90 GB, but 0.70 to 0.80 B per key |
| 15%; runs weigh by entries as well as bytes; a range with three entries per key gets its own partition; blocks of 10 KiB for 8 | Together 5.1 to 5.4, and 0.48 to 0.55 B |
| Filters of 11 and 18 bits for 12 and 20, measured in a model twice as large | 5.2 to 5.5, and 0.47 B |
| Checkpoints every 5 s, as frequent pins cause | 5.5 to 5.6, but 49 runs and 1.10 reads per lookup |
| A table after all keys of its partition starts a new one | An ascending load is written once. Before, one in ordinary checkpoints was written twice (11 GB per node). Several ranges side by side still take merges, which the levels avoided. |

Wrong guesses:

- I sized the budget by bytes. Counters are a twentieth of a checkpoint's bytes but a quarter of its entries, and each run holds them again.
- A run counted as at least one block. With checkpoints of two blocks over many partitions, the apparent debt never ended, and a new test measured a write amplification of 55. Small runs are now read and measured.
- The benchmark's own rate limiter slept forever on a write above its burst. Only a filter of a full-size partition is that large, so no model showed it, and the first runs at 20 and 50 GB were lost.

## Data in memory

`BenchmarkFreight -freight.seconds 300` and `BenchmarkFreightReads`, against the commit before the tiers, which had the direct reader and the filter of all keys:

| | Levels | Tiers |
|---|---|---|
| CPU per commit | 3.76 µs | 3.70 µs |
| Written per commit | 258 B | 210 B |
| Tables at the end | 179 MB | 239 MB |
| Short scan | 111 µs | 61 µs |
| Scan of all accounts | 12.0 ms | 9.6 ms |
| Row diff | 41 MB/s | 47 MB/s |

A small replica spends space to save writes: it may keep 128 MiB of upper runs, and the last 17 checkpoints.

## Migration

The levels become the oldest run. Each step copies the next table's worth of rows into a bottom, commits, and deletes that range in Pebble. An open view keeps
Pebble's tables, so the migration waits for one that is four steps old.

A local cluster of the first release with 880 MB per node was restarted node by node and finalized under 2,000 commits per second. It had no miss, the verifier passed,
and a node's tables peaked at 1,063 MB, against 902 MB before and 800 MB after.

## Full copies

A copy of at least 64 MiB into an empty replica ships the source's files, checks every block, and commits a partition at a time. Replacing a node with 800 MB in two shards,
with the whole cluster on three cores and the rate limit lifted, in two runs each:

| | Time | CPU on the target |
|---|---|---|
| By rows | 8.9, 9.3 s | 7.2, 7.2 s |
| By files | 3.9, 3.0 s | 3.5, 2.2 s |

Bulk loads still go through the log. Ingesting their tables would need a record that every replica and the standby can apply at one timestamp without its rows.

## Before the upgrade is finalized

The levels had lost 4d6bfe6's direct reader and key filter. Single runs of `BenchmarkFreight -freight.seconds 240`:

| | 4d6bfe6 | `-freight.format 1` | Tiers |
|---|---|---|---|
| CPU per commit | 4.27 µs | 3.73 µs | 3.06 µs |
| Loads per read | 0.04 | 0.30 | 0.01 |
| Short scan | 101 µs | 82 µs | 48 µs |

So only the filter was missed: every insert-if-absent waited for a job. Small levels now have a Bloom filter again, and 0.01 loads per read. It is never rebuilt, because it has to last only until the migration.

## Faster merges

A profile of aging from 7 to 10 GB gave compression 26% of the CPU time, decompression and its trial 11%, and **12% to `runtime.Gosched`**, which wakes a thread whenever a processor is idle.
Jobs now yield every 0.5 ms instead of every 256 rows. A merge also reads its next window while it decodes the current one.

`UsesSeveralCores` compresses and writes groups of blocks on other goroutines. The aging benchmark turns it on, and a node only for a stalled tree. Together these took aging
from about 80 s to 48 s per GB of growth on four shared cores. None was timed by itself.

Other codecs, on the rows of one checkpoint in blocks of 10 KiB, which have 498 B per commit:

| Codec | Bytes per commit | Compression per block | Decompression |
|---|---|---|---|
| MinLZ fastest, as today | 260 | 10 µs | 2.8 µs |
| MinLZ super fast | 278 | 7 µs | 2.1 µs |
| The same with Huffman coding | 249 | 13 µs | 3.1 µs |
| MinLZ balanced with Huffman coding | 241 | 36 µs | 3.5 µs |
| Zstandard fastest | 240 | 53 µs | 5.0 µs |

About 200 B are random, so no codec saves more than 8%, and the CPU binds before the disk on separate machines.

## One replica of 50 GB

`go run ./internal/testing/aging -from 38 -to 52 -periods 7 -probe 5s` at 9313d26, alone on a disk, took 19 minutes. The debt was zero after every period.

| Live GB | 40 | 42 | 44 | 46 | 48 | 50 | 52 |
|---|---|---|---|---|---|---|---|
| Write amplification | 2.4 | 3.5 | 4.4 | 5.2 | 5.7 | 4.2 | 6.3 |
| Space amplification | 1.03 | 1.05 | 1.07 | 1.05 | 1.07 | 1.08 | 1.10 |
| Upper runs, in % | 7.9 | 12.3 | 13.1 | 12.7 | 14.5 | 15.2 | 14.0 |

The upper runs level off at 44 GB, and the last four periods average 5.3. The run count and the space amplification were still rising, so this may not be the final state.
Indexes and filters took 0.54 B per key, against a target of 0.5. A cold row took 1.03 reads and, one at a time, 52 µs of CPU.
