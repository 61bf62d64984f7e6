# Local secondary indexes

The shards, the tasks and the query exist, and the simulator tests them. No API declares an index yet, so none of it runs in a deployment.

## Problem

Each shipment needed four index keys, which every writer had to maintain, and which nothing checked. `import`, `undo` and expiry would leave them wrong.

## Design

The leader derives an index's entries in the derivation step of its vote (C13), on the shard of their row, and logs them in the same record. Participants and fingerprint still follow
from the request, so the commit protocol, the standby and older clients need no change.

**Invariant: at every timestamp, a shard's entries of a ready index are exactly those that its rows derive.**

```
\xff\xffx/ <index ID, 8 hex digits> (<value> \x00)... } <row key>   ->   empty
```

| JSON value | Encoding |
|---|---|
| `null`, an array, an object, or none | `a`. In the first field, the row has no entry. |
| `false`, `true` | `b`, `c` |
| A number 0.D × 10^E | `f`, E + 5000 in four digits, and D without trailing zeros. Zero is `e`. A negative one is `d`, the nines' complements of both, and `~`. |
| A string | `s` and its UTF-8 bytes, with `\x00`, `\x01`, `{`, `\|` and `}` as two bytes each |

The encoding keeps the order, and has no brace. So the first `}` ends the values, the row key's hash tag places the entry, and the tables' filters of tag prefixes serve equality queries.

| Choice | Rejected option |
|---|---|
| A type tag per value | A type per field would need a flag, and its default would silently omit the other types. |
| Exact decimal numbers | A float64 merges identifiers above 2^53. |
| A row that lacks a later field has an entry | A query on the first field alone would omit it. |
| A write beyond a limit is refused: 512 bytes of values, a key of 3 KiB, a value of 256 KiB | Truncated values would lose the order. Parsing runs on the worker's loop. |
| The step waits for an unapplied write to the key | Deriving from the pending write would keep a hot row's pipeline (C6), but its entries' locks need the same exception. |

An index is `BUILDING` from the commit that declares it. Each write then puts its entry, even an unchanged one. A task on each shard reads the catalog, its cursor and a page of rows at one timestamp, and commits
their entries with all three as reads. It skips the rows that are newer than the catalog, so a conflict removes its own cause. When all cursors have ended, one catalog change makes the index `READY` and deletes them.
A row beyond a limit makes it `FAILED`. `DROPPING` stops the derivation, and the same task deletes the entries.

A query scans the entries, and then reads the catalog and the rows at the same timestamp. It answers only if the index is ready there, and checks that each row derives its entry.

## Before it gets an API

- The query belongs into `Scan`, so that streams, budgets and the clients' paging apply. It needs authorization by the index's prefix, also for the entry range in a commit's reads.
- A query that finds no row under a durable prefix must wait for the standby (D1). Leaders mark only reads of client keys.
- A transaction's query does not see its own buffered writes.
- Unique and global indexes, `index verify`, and the two cells below that are not built.

## Interactions

| Event | Result |
|---|---|
| A coordinator dies; `Resolve` | Entries are in the prepare record and under its locks, so they share its outcome. |
| A switchover or a forced failover | Entries, cursors and the state are rows, and roll back together. The tasks' commits get no reconciliation entry. The backfill pauses while deletions are recorded, because its reads would leave marks. |
| `reconcile apply` | Entries omit system keys, and the apply derives them again. A transaction that has read an index marks its shards. |
| Backup and `restore` | Backups have no entries. A restore must declare the index after its rows. That is not built. |
| `undo`, `import`, range deletes, expiry | They pass through the derivation step. A job must halve a page that exceeds 16 MiB of entries or 64 MiB of old rows on a shard. That is not built. |
| `Add` | Integers have no fields, so it derives nothing and stays concurrent. |
| An immutable period | It is checked first. |
| A wrong clock | None is read. |
| A rolling upgrade | The catalog needs deployment version 6. |
| Feeds | They omit entries, also with system keys. |
