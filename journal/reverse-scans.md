# Reverse scans

## Problem

"The newest 20 events of a shipment" needed either a scan of all its events, or keys that store the maximum minus a number, which then cannot be read oldest first.

## Behavior in combination

A reverse scan is a read with the same read point, waits and locks as a forward one. It writes nothing and stores nothing, so most cells only require that the direction changes no more than the order.

| Case | Behavior | Test |
|---|---|---|
| A gateway or leader dies between pages | The next page is a new request with a lower `range.end` and the same read point. No node keeps a cursor. | Simulator: every second scan of the workload is reversed, in pages of 3 or 1,000 rows, and the model checks each page. `TestPromises` does so with processes. |
| A transaction stops iterating early | It has read `[last key, end)`, and validates exactly that. | `TestCommitValidatesWhatWasRead`, `testReverseScanPreventsPhantoms` |
| `Resolve` and resends | The commit has only read ranges, which have no direction. The fingerprint is unchanged. | Simulator (`updateRange`) |
| Own writes | They are merged in descending order. | `TestReadsObserveOwnWrites` |
| Switchover, forced failover | The read point expires with its timeline. Standby and pinned read points work. | Simulator, `testReverseScanReadsEverySource` |
| `Add`s in several runs and in the delta | Equal keys still merge newest first, whatever the order of different keys. | `TestLayoutsAreEquivalent`, the store's model test |
| Rolling upgrade | An old shard would ignore `reverse`, and the gateway would merge ascending with descending rows. So gateways refuse it below version 4. An old gateway ignores it too, so the response echoes it and the Go client fails without the echo. HTTP refuses unknown fields. | `TestReverseScanNeedsVersion4`, `TestReverseScanFailsOnNodeThatIgnoresIt` |
| `reconcile apply`, backup, `restore`, `undo`, `import`, the feed, a wrong clock | Not involved: they scan forwards, and a scan reads no clock. | |

## Design

- **Blocks** have prefix-compressed keys and no restart points, but at most 128 entries. The iterator expands one block's entries within the range, and pops them. Restart points would have changed the table format to save the expansion of about 64 keys.
- **The previous block** is found by its offset in the index. A search by key does not work: a separator is a prefix of its block's first key, so "the last separator below that key" is usually the same block.
- **Read-ahead** grows backwards as it does forwards, from 16 KiB.
- **One merge for both directions.** The tiers' heap, the delta's tournament tree, the gateway's heap and the client's overlay take a `kv.Direction`, which only swaps the arguments of the key comparison.
- **`next_key`** of a reverse page is the last row's key, to be used as the exclusive `range.end`. Returning the next row's key would oblige every caller to append a zero byte.

## Cost

`BenchmarkScanDirection` in `storage/diskbase` and `client`: 50,000 rows of 100 bytes, three consecutive runs of each case, on four cores of a shared machine. The target for the last 20 rows was twice the cost of the first 20.

| Scan | Forwards | Backwards |
|---|---|---|
| 20 rows from cached tables | 4.3-4.4 µs | 5.0-5.7 µs |
| All rows from tables in memory | 7.1-7.7 ms | 7.7-8.2 ms |
| 20 rows through the Go client, one shard | 0.65-1.28 ms | 0.72-0.79 ms |
| The same, all shards | 1.35-2.80 ms | 1.02-1.14 ms |

The slowest forward runs through the client directly followed the load. Reads from a cold disk were not measured.
