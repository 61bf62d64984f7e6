# What the limits on callers leave open

## Cost to the main job

`plimsoll bench --workload freight --rate 150000 --duration 30s --timeout 5s --tls`, on one machine with 32 cores (AMD EPYC) that ran nothing else. The commits alternated, and every run was verified.
The second has the accounting of locks, shard reads, messages and streams, and other fixes too.

| Commit | Misses | p50 in ms | p99 in ms | CPU per commit in µs |
|---|---|---|---|---|
| 66ab6599 | 0, 0, 0 | 21.0, 15.2, 19.1 | 94, 110, 264 | 148, 141, 141 |
| c3341111 | 0, 163, 0 | 17.3, 23.4, 15.5 | 89, 146, 97 | 138, 141, 140 |

Latency and CPU are within the noise. The 163 misses, of 4.5 million, were not traced. Workloads of scans were not measured.

## Memory

[Floods](bugs/any-request-exceeds-memory.md) of every method and route stay within a budget of 1 GiB. The budgets have minimums, which together take most of a smaller one:
with 512 MiB, single floods peaked at up to 544 MiB, and with 768 MiB, all floods in a row at 844 MiB, on an overloaded machine. [Several callers](bugs/small-budget-exceeded-by-several-callers.md) exceed 512 MiB further.

## Verdicts

| Concern | Verdict |
|---|---|
| Locks on read-only or system keys | Fixed: they are skipped. |
| Range deletes escape the pacer and the byte rate | [Fixed](bugs/byte-limit-overcharges-ranges.md). |
| Floods of scans, pins, resolutions or incomplete messages | Fixed for memory and progress. Nothing divides the CPU, so the second caller can wait for seconds. |
| Small commits and reads are not paced, feeds and lookups escape the byte rate, and a gateway sees only its own callers | Kept. Each is bounded in memory. The manual promises no rate beside small requests. |
| Large commits lose most of their rate beside another caller | Kept: that is the purpose of the [pacer](fairness-between-callers.md). |
| Large writes on nodes that are short of CPU time out small requests | Open, as a known issue. No further fix was tried. |
| A refusal for full outcome memory writes an abort record | Kept: a vote must be durable. Such commits [count toward their caller's records](bugs/abort-records-stop-all-writes.md). Not run again. |
| Responses of closed connections stay until a timer is removed | Those of feeds are now discarded too, without a test. Small ones stay. |
| A writer that learns an uncommitted transaction's ID can abort it | Kept, and documented. A shard keeps one vote per ID, which makes a resent commit safe, and feeds and lookups name commits by it. IDs per caller would change all three. No node reveals an ID before its commit, and the victim gets a definite refusal. |
| A revoked token's snapshots stay for their TTL | Kept. They take only that name's share, and `snapshot release` ends them. |
| Some shares belong to a name, and others to a name and role | The manual now says so. |
| Refusals have no arguments in the audit log | Fixed once the request was read. A node reads none from a caller without the role. `PUT /debug/faults` is no `Admin` call, and has no record. |
| A full disk leaves a gap in the audit log, and `cert`, `token` and `KeyValue` leave no record | Kept: a failover goes before its record. |
| A conditional `DELETE` of a read-only key got 412 | Fixed: 403. |
| `cert renew` and a power failure | The new key can remain under its temporary name. It never has both names. |
| A node's certificate is `admin`, forwards for its site and cannot be revoked, and the witness can let both sites serve | Kept: nodes and the witness are trusted. |
| S3 passwords in the logs of cf0baf1d | Cannot be fixed. The changelog says to change them. |
