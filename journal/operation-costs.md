# Costs of single operations

These runs were made on the way to 4d6bfe6, before direct reads and the partitioned tiers, and have not been repeated.

Unless a section says otherwise, figures are single runs with both sites (6 nodes, 64 shards, no TLS) and the client on
one otherwise idle 32-core AMD EPYC virtual machine. [Sizing](../docs/operate/sizing.md) has the costs that depend on the amount of data.

## Calls

Mean milliseconds of one call at a time, on 200,000 rows of 256 bytes, **at the size and at 10 times the size**:
`scripts/measure-operations.sh client`, `grpc`, `http` or `cli`.

| Operation | Size | Go client | Unary gRPC | HTTP | CLI |
|---|---|---|---|---|---|
| Read | 256 bytes | 1.0 | 1.2, 1.1 | 1.1, 1.1 | 25, 24 |
| Read | 0.4 MiB | 1.7, 9.8 | 2.9, 31 | 2.7, 60 | 28, 47 |
| Read on the standby | 256 bytes | 0.4 | 0.7, 0.7 | 0.8, 0.6 | 25, 25 |
| Scan in one shard | 100 rows | 0.9, 1.9 | 1.5, 3.5 | 1.9, 6.4 | 27, 40 |
| Scan across all shards | 100 rows | 3.2, 4.9 | 3.4, 5.8 | 3.7, 8.6 | 29, 43 |
| Write | 256 bytes | 1.3, 1.4 | 1.9, 2.1 | 1.6, 1.6 | 26, 26 |
| Write | 0.4 MiB | 4.4, 209 | 12, 128 | 4.7, 55 | 32, 81 |
| Commit | 10,000 keys | 22, 258 | 18, 198 | 64, 698 | 65, 430 |

The CLI's times include starting a process and connecting. Large writes to one key in a loop fill that shard's delta and are
throttled, so their times include waiting. The Go client retries them; gRPC and HTTP callers must do so themselves.

| Go client only | Size | Time | Time at 10 times the size |
|---|---|---|---|
| `GetMany` | 1 key | 1.0 ms | 1.4 ms |
| `GetMany` | 1,000 keys | 4.0 ms | 21 ms |
| `GetMany` on the standby | 1 key | 0.4 ms | 0.8 ms |
| `Scan` across all shards | 10,000 rows | 18 ms | 200 ms |
| `GetForUpdate` and `Put` on one row, until all finish | 20 writers | 28 ms | 259 ms |
| `Add` to one row, until all finish | 200 writers | 6.2 ms | 17 ms |
| `OpenSnapshot` and `Close` | 1 snapshot | 79 ms | 80 ms |

The writers of one row take turns, one read and one commit each. Use `Add` where the new value is a sum.

## Bulk commands

Rows have 275 bytes and compress 2:1: `scripts/measure-operations.sh bulk`.

| Command | 200,000 rows | 2,000,000 rows |
|---|---|---|
| `import` | 0.6 s | 4.0 s |
| `export` | 0.8 s | 8.4 s |
| `verify` | 0.2 s | 0.4 s |
| `backup` | 0.3 s | 1.3 s |
| `restore` | 0.4 s | 4.3 s |

A load that outgrows the delta goes at the rate of the checkpoints. With `budgets.memory = "2GiB"` on 2-core machines, `bench` loaded
110 million rows in 759 s.

## Catch-up

`plimsoll drill lagging-replica --rate 30000 --scale S --duration 3s --warm-up 3s --settle 20s`

| Scale | Missed | Transferred | Time |
|---|---|---|---|
| 0.1 | 77 MB | 75 MB | 1.4 s |
| 1 | 74 MB | 70 MB | 1.2 s |

## YCSB

[`contrib/ycsb`](../contrib/ycsb) binds `pingcap/go-ycsb`, with the original YCSB distributions. Every operation is
strictly serializable, and an update is a read-modify-write transaction. These runs have 200,000 rows of 1 KB and 256
threads: `scripts/measure-operations.sh ycsb 200000`.

| Workload | Operations per second | p99 | Bound by |
|---|---|---|---|
| load | 42,900 | 10 ms | |
| A: 50% updates | 17,500 | 536 ms | the queue on the hottest row |
| B: 5% updates | 70,700 | 9 ms | |
| C: reads | 80,400 | 7 ms | |
| D: latest reads, 5% inserts | 71,200 | 9 ms | |
| E: scans of up to 100 rows | 5,490 | 112 ms | every scan reads all 64 shards; give rows that are scanned together one hash tag |
| F: 50% read-modify-write | 16,600 | 528 ms for a read-modify-write | the queue on the hottest row |

With 2,000,000 rows, on an overloaded machine (load average about 200), the rates were 31,100 for the load, and 14,200,
42,100, 52,900, 47,000, 2,050 and 14,700 for A to F. That machine gave similar or lower rates with 200,000 rows, except 2,340 for E.

With Zipf keys, go-ycsb also draws the one key after the loaded range, so it reports a few "not found" errors.

## Reconciliation

These runs shared their machine with other work.

| What | Result | Command |
|---|---|---|
| 1,548,444 lost transactions: `rejoin` with merging and counting | 28 s | `bench --rate 50000` for 31 s on a cut link, with `--lag-limit 60s` |
| The same log: `reconcile list`, `reconcile export` (1.9 GB) | 9 s, 43 s | |
| The same log: `reconcile apply --all` | About 5,000 entries/s | |

## Storage

One replica under its share of 150,000 `freight` transactions per second, which is 4,400 commits per second.
A transaction is 7.5 such commits: 1.9 shards times 4 copies. The figures average one leader and three
followers, include the load generator, and were measured on a 32-core AMD EPYC virtual machine that other
work shared. Tables were in the page cache in every run.

```sh
go test ./internal/storage -run '^$' -bench 'Freight$' -benchtime 1x [FLAGS]
```

| Run | Flags | CPU per commit | Written per commit | Reads that go to the base |
|---|---|---|---|---|
| 120 s, with the first compactions | `-freight.seconds 120` | 3.1 µs | 190 B | 1% |
| 600 s, with compactions | | 2.7 µs | 261 B | 3% |
| A third of the row cache | `-freight.rowcache 32` | 3.1 µs | 262 B | 26% |
| Data 20 times the caches | `-freight.scale 20 -freight.seconds 300 -freight.rowcache 16` | 4.2 µs | 250 B | 65% |

| Operation | Cost | Benchmark |
|---|---|---|
| Longest pause of the event loop for a checkpoint | 0.6-1.2 ms | `Freight` |
| First read on a new leader, with 15 s of commits to index | 25-65 ms per shard | `Freight` |
| Scan of a few rows, with 13 tables and 15 s of commits | 61 µs | `FreightReads` |
| Scan of 1,562 counters that get 2,600 `Add`s per second, same state | 9-11 ms | `FreightReads` |
| Row diff from key lists, both ends, without a network | 47 MB/s per shard | `FreightReads` |
| Checkpoint without rows, and with one row | 0.8-1.9 ms and 4-7 ms of CPU | `IdleReplicas` in `pebblebase` |
| Opening a nearly empty replica | 0.5 ms of CPU, 7 KiB | `IdleReplicas` |

## `txn`, `export`, range deletes and the other clients

Alternating runs of whole builds on an idle 32-core machine:

| Command | Before | After | Change |
|---|---|---|---|
| `txn` with 10,000 `get`s | 3.13, 3.62, 3.14 s | 0.11, 0.09, 0.09 s | One `GetMany` reads all keys that no earlier statement writes. A `get` after an `add` still takes a round trip. |
| `export` of a million rows, 237 MB | 2.92, 3.02, 2.68 s | 1.94, 1.88, 1.76 s | It encodes in parallel while it requests the next page, and the gateway's merge caches each shard's first key. |

The parallel encoding alone took an export from 4.0, 3.5 and 3.5 s to 3.0, 2.8 and 3.0 s on three busy cores. The later build above also has faster scans of tables.
An export still requests one merged page at a time. Merging per-shard scans in the client would remove that limit, but needs up to 4 MiB per shard, and was not built.

`DeleteRange` removed 70,000 rows in 157 ms across all shards and 135 ms in one, against 439 and 294 ms for a scan with `Delete`s. These are single runs on three busy cores.

`BenchmarkUpdate` of the conformance suite, on the idle machine. With 64 workers, round trips bound Go and Java. On three cores that they shared with the nodes, Java had only 44 to 62% of Go's rate, while its compiler was still running.

| Client | Updates/s | Cross-shard `Put`s of one row per second |
|---|---|---|
| Go | 9,561, 11,006, 10,992 | 384, 466, 479 |
| Java | 9,174, 9,977, 10,350 | 349, 415, 403 |
| Python | 646, 615, 689 | 266, 237, 264 |
