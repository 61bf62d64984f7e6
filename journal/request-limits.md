# Limits on requests, responses and connections

## The problem

4d6bfe6 counted only the encoded size of admitted requests. With `--memory 1GiB`, 32 scans with limit 1 over values of 2 MiB
took every node past 4 GB; one unauthenticated `Commit` of 66 MB of empty mutations took a node to 3.6 GB; and 16 writers of
16 MiB transactions failed 21% of small writes. Those figures are from the report of the fault, and were not measured again.

All runs below: `plimsoll drill SCENARIO --rate 200 --duration 10s --warm-up 1s`, with 3 + 3 nodes, the link and the callers on
3 cores of a busy machine, one run each. The cores are saturated, so latencies show the ordering of the attempts and no more.
The collector spends the whole budget on garbage when it can, so about 100% is the normal reading under such a load.

## Reads

The size of a value is unknown until it is read. Options:

| Option | Verdict |
|---|---|
| Reserve the largest possible result | 4 MiB per `Get` allows a few dozen reads in flight. |
| Count results as they arrive, and refuse new reads | The reads in flight are unbounded: 2,000 × 4 MiB. |
| A strict byte limit per read, and the size of what did not fit | Chosen. A large value costs a second round trip inside the site; a small one costs two additions. |

The first round reserves 128 KiB speculatively, so a document of 100 KB still takes one round trip. Without room it gets 4 KiB
and no reservation, so small reads never wait. The fields need no version gate: an older leader ignores them and answers as before.

| Step, for 32 scans | Probe failures | Probe p99 | Peak memory | Scans in 10 s |
|---|---|---|---|---|
| Strict limits, trimmed in the shard | 1.7% | 2 s (the timeout) | 110.3% | 348 |
| One scan of large rows at a time per worker; the table layout also changed in between | 0, 0 | 1.5 s, 1.7 s | 106%, 107% | 139 |
| The limit inside the storage scan | 0, 0 | 0.67 s, 0.83 s | 97%, 138% | 225, 218 |
| At most 8 scan jobs per worker; three runs | 0 | 0.52-0.80 s | 101-104% | 184-202 |

Wrong guess: that bytes on the network were the whole cost. A shard decodes a 2 MiB block to learn its first key, and every scan was its own
goroutine. It also copied that row and decoded the next. One block per shard remains; only values stored apart from their keys would remove it.
The 138% had no heap profile. The likely cause is the first burst, before a replica is known to have large rows, which the last step bounds.

2,000 readers of 4 MiB failed 1.02%, 0 and 0 of the probe in three runs with the same code on that path. In the first, the drill's own process
sent only 782 of 1,000 probes, so it was short of CPU too. Refused readers retry, so a worker remembers the sizes of large values and answers without a load.
With at most 8 large lookups at a time, three more runs failed nothing and peaked at 96-98%. Conditions skip large values too.

A gateway repeats a read after 200 ms. The shard now drops a repeat of one that still waits, and a large read or prepare is first repeated after 1.6 s.

## Requests

`RecvMsg` buffers a whole message before its length is known, and a unary handler decodes before interceptors run. `grpc.InTapHandle` could authenticate
early, but sees no length. So every method is registered as a stream, and the server reads the length prefix from the transport stream. That depends on two exported
methods of an internal gRPC type; every server test fails if they change.

A large request waits for its reservation under flow control, which wastes nothing, so the stream window fell from 4 MiB to 1 MiB. Lists are counted
in a pass over the encoding, only above 16 KiB. Unknown fields stay legal, for newer clients, up to 16 KiB.

A plain cap on connections would let idle sockets lock clients out. At the cap, the oldest unauthenticated connection is closed instead.

## Writes

Large transactions filled the deltas, and then all writes were refused. Leaders now announce a largest transaction, which falls to 16 KiB at 75% of the budget.

| Step, for 16 writers of 16 MiB | Probe failures | Probe p99 | Peak memory |
|---|---|---|---|
| The announced size | 0.55% | 1.54 s | 103% |
| Also: a refusal is delayed by 1 s per 16 MiB, large prepares are repeated later, and the deltas' memory is reserved | 0 | 0.64 s | 97% |

The last three were not measured apart. Without the delay, 16 clients with a backoff of at most 0.5 s can upload 600 MB/s only to be refused.

## Writes on few cores

Those limits bound memory. They admit 32 MiB per node, which is seconds of work for few or busy cores, and small commits share the connections, workers and logs.

| Option | Verdict |
|---|---|
| Follow the latency of small commits | A gateway whose clients all send large ones has no signal. Not built. |
| Wait before reading the request | Blocks the small requests on that stream. Not built. |
| Refuse at once | Each refusal costs another upload. Not built. |
| **A window of bytes that follows the large commits' own latency** | Chosen. One that exceeds the window by itself is followed by a pause. |

| 16 writers of 16 MiB, all processes on | Probe failures before | After | Transactions before | After |
|---|---|---|---|---|
| 2 cores, 64 shards | 38% | 0 | 6 | 8 |
| 1 core, 8 shards | 17% | 3.1% | 3 | 2 |
| 1 core, 64 shards | 70% | 60% | 1 | 1 |

In the last row, the eight processes saturate the core before the writers start. With one core the drill's own process is short of CPU too, and sent as few as 162 of 1,000 probes.

That remains open, as the scenario `large-writes-starve-small-requests`. A pause after every slow commit at the minimum window was tried and dropped: 0 of 6 runs failed, against 3 of 10, but it changes nothing for commits of 16 MiB, which also fail the probe.
On one shared core, the probe's p99 is 0.8 to 2.1 s beside two callers of those, and its timeout is 2 s. The window already admits only one per node, so a fix must let small commits overtake a large one in the connections, workers and logs.

## The cost for small requests

`plimsoll bench --workload freight --rate 60000 --duration 10s --scale 0.05` on 32 cores, alternating, in µs of the primary's CPU per commit:

| Commit | Runs |
|---|---|
| fd0d71a, before | 143.3, 146.4, and 178.5 in a run that the host starved |
| c5c2e4c, with the read and request budgets | 148.6, 150.4, 153.9 |

The medians differ by 2.7%, but the host took three times as much CPU from the first commit, which makes batches larger. In a later profile of a
node on separate machines, the added functions take 0.9% of the samples, of which the table of slow reads is 0.4%.

## A full disk

On a 600 MB tmpfs with 20 MB or nothing left, the next checkpoint stopped all three nodes, so accepting deletes was not enough. Storage writes now wait for space,
and a compaction deletes its output and runs again after 30 s. With 0 bytes free, a restart of all nodes and 100 deletes succeeded in the log's reserve.
Deleted rows free their space only when a compaction reaches them.
