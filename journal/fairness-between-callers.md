# Prefixes and fairness between callers

A trial with two teams showed three problems. The customs token overwrote billing's keys, took all 24 unreserved snapshots, and
cut billing from 898 to 71 commits/s with 16 writers of 1 MiB. The target is that the small caller keeps 80% of its rate.

## Prefixes

| Question | Choice | Reason |
|---|---|---|
| Filter a result, or refuse the request? | Refuse | A filtered scan makes a transaction's view depend on its caller. A filtered lookup reports a lost transaction as kept. |
| Write without read? | No | The result of a condition or a bounded `Add` reveals the value. |
| Where is the check? | In `server/access`, before the gateway | Direct reads bypass the gateway, and the actors need no identity. An unknown operation or mutation kind is refused, and a test lists every field that can hold a key. |
| How does cf0baf1d treat a restricted credential? | As unknown | It ignores unknown JSON fields and a URI's query. So such tokens are in their own list, and such certificates have their own path. |
| Jobs | Refused | Their records are shared keys. |

Beside an upgraded node that enforced the prefixes, real cf0baf1d nodes answered 401 to a restricted token, and ended the handshake of a restricted certificate.
That release's `cert renew` stops at the certificate, and its `token create` rewrites the file without the restricted tokens.

## Large writes

The [window of large writes](request-limits.md#writes-on-few-cores) keeps their latency at 200 ms, and a small commit waits behind them in the same
connections, workers and logs. A caller with 4 ms per commit loses almost all of its rate that way.

| Option | Verdict |
|---|---|
| Fair queueing in the gateway | The queues are behind the gateway. Not built. |
| A lower target latency for the window | One commit of 1 MiB already takes longer than a small one, and a single caller would pay too. Not built. |
| A fixed byte rate | The right value depends on the machines. It exists as the optional `--max-bytes-per-second`. |
| **A quota that follows the measured slowdown** | Chosen |

Each period of 500 ms ends with a phase in which no paced commit starts. The gateway compares the other callers' request rate in that phase
with their rate in the whole period, and moves the quota toward a slowdown of 5%. Periods follow the wall clock, so the gateways agree without a message.

`go test ./internal/server -run NONE -bench SmallCaller -benchtime 2x` runs both sites on one machine: 4 closed loops of 200 bytes, alone and beside 16 writers of 1 MiB.
The versions alternated, except for the rows marked with *, which alternated with each other.

| Machine and version | Small commits/s alone | Beside the writers | Share kept | Writers' MiB/s |
|---|---|---|---|---|
| 32 quiet cores, before | 2,015, 1,987, 1,806 | 1,467, 1,534, 1,326 | 73-77% | 28-29 |
| 32 quiet cores, paced | 1,945, 2,074, 1,859 | 1,763, 1,922, 1,762 | 91-95% | 3.9-4.4 |
| 2 cores of a busy machine, one phase of 20 s, before | 442, 312, 455 | 28, 27, 16 | 3-9% | 31-41 |
| The same, paced | 329, 358, 532 | 210, 213, 293 | 55-64% | 4.0-5.6 |
| 2 cores, three phases of 6 s, paced * | 305, 430 | 244, 328 | 80%, 76% | 5.9, 4.1 |
| The same with half the base quota and a target of 0% * | 414, 437 | 354, 336 | 86%, 77% | 3.6, 2.2 |

So the target holds with cores to spare, and is missed when all processes share two. The likely cause, which was not profiled, is work that also falls into the quiet phase:
checkpoints, the standby's apply, and uploads that are repeated after a refusal. The stricter setting was dropped: its gain is within the noise, and with a target of 0% the quota has no upward drift.

A single caller is never paced. `plimsoll bench --tls --rate 60000 --duration 10s --scale 0.05` on the 32 cores took 160.2, 151.3 and 154.1 µs of the primary's CPU per commit
before prefixes and pacing, and 150.3, 142.4 and 150.7 µs with them. No run had a miss.

Runs of one sample each, with six nodes of 16 shards and the load on two cores of a busy machine:

| Small caller | 16 writers of | Small commits/s alone | Beside them | Writers' MiB/s |
|---|---|---|---|---|
| 4 loops, without the pacer | 1 MiB | 403-869 | 8, 24 | 25, 60 |
| 4 loops | 1 MiB | 571-744 | 509, 674 | 5.5, 3.8 |
| 4 loops | 4 MB | 458-486 | 386 | 4.3 |
| 4 loops | 65 kB | 450-498 | 271 | 4.7 |
| 4 loops | 15 kB, which is not paced | 536-543 | 242 | 13.7 |
| 200/s | 1 MiB | 201 | 200 | 5.8 |
| 40/s | 1 MiB | 40 | 43 | 34 |

The writers alone reach 79 MiB/s there, so pacing costs them over 90% of their rate.

## Mistakes of the first version

- Nothing called the pacer's clock, so it never delayed a commit. The first measurement showed it, and a test through `Tick` now does.
- Liveness probes counted as requests to protect, so idle clients would have slowed an import.
- The byte rate refused any request of a caller in debt. A transaction that reads over a second's worth was refused at its next request in every retry. It may now run 64 MiB ahead.
- The debt was stored as a time, so a mistyped limit locked its caller out for hours after the correction. It is now stored in bytes.

## Not covered

- Floods of reads or of commits below 16 KiB. Only the call limit is shared: a caller below an equal share of it is admitted while the others are refused.
- A gateway protects only the callers that it sees. The Go client uses all nodes, but a gRPC client may use one.
- Without TLS all clients are one caller. The known issue `large-writes-starve-small-requests` has one caller too, and remains.
