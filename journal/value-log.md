# The log as the value store

## Problem

On one machine the [shared disk binds first](disk-priority.md). Every value is written to a log and then to a checkpoint
table, in four copies, and compactions write it again. A store that leaves the value in the log would write it once.

## The prototype

Commit `4d101ea`, reverted in `240833d`. A checkpoint stores the index of the log entry in place of any value of 64 bytes
or more. A read of the base fetches that entry, decompresses it and searches it for the key. Rows of a bulk load stay
in the tables, because their entries are large. The reader keeps all segments open and their indexes in memory, so a
read costs what one by address would. There is no garbage collection: the log is never deleted. So the figures are
the best case of this design.

`plimsoll bench --rate 150000 --duration 60s --timeout 5s`, alternately on an idle 32-core virtual machine. These six
runs skipped the verifier. One run of 50 s of each version passed it.

| | Values in tables | Values in the log |
|---|---|---|
| Bytes to disk per commit | 2,842, 2,895, 2,994 | 2,008, 2,010, 2,020 |
| p99 | 42, 45, 59 ms | 39, 40, 45 ms; 62 ms in the verified run, whose CPUs waited for their host |
| p99.9 | 67, 89, 143 ms | 56, 57, 65 ms |
| p50 | 17.2, 17.4, 18.3 ms | 17.9, 18.6, 18.8 ms |
| CPU per commit | 127, 128, 134 µs | 137, 138, 139 µs |
| Disk reads per second | 0-1 | 4,100-4,200 |
| The verifier's scans of 17.3 million rows | 14.5 s | 92.8 s |

It saves 30% of the bytes, as estimated, and the disk's slow phases disappear. I had expected checkpoints to get cheaper
and the total CPU to fall. It rose by 7%, probably because each row that a leader loads or reads ahead now decodes a whole entry.

## Why it was not kept

- **Scans are six times slower**, with the log in the page cache. Neighbours in key order are in different entries, so at 6 TB
  a scan, a backup, a digest or a refill would take one disk read per row instead of one per 30 rows.
- **Most of the saving is only deferred.** By calculation from the workload, about 40% of the log's bytes are values that stay live. Without
  collection the disk holds 2.5 times the live data and grows with every overwrite. A collector rewrites the live values,
  which is two thirds of what checkpoints write for them today.
- **The base would depend on the log.** Today a replica with a damaged or replaced log reuses its base, and a row diff
  needs only tables. Both would be lost.
- The gain is for four copies on one disk. On separate machines the network and the CPU bind, and there it only costs.

A longer run would favour the prototype more, since its compactions move only keys. That was not measured.

An intermediate design is to write each checkpoint's values to a file of their own, in key order. It would keep the logs
independent and spare the compactions, but not the checkpoints. Pebble's version of it gained
[13-15% of the bytes](storage-layout.md#the-write-path) and [cost over 40% more CPU](larger-than-memory.md#compactions-at-94-gb) on large shards.
