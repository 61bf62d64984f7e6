# The memory and the passes of a request

## Problem

At saturation with 16 shards, a primary spent a third of its CPU on the request path, and those stages allocated 5.1 KB per `freight` commit.

| Stage, in percent of the primary's CPU | Before | After |
|---|---|---|
| Reading, decoding and planning requests | 11.1 | 6.6 |
| The gateway's loop | 7.8 | 5.7 |
| Encoding and sending responses | 2.2 | 1.0, and 1.0 on the workers |
| gRPC's own goroutines | 2.6 | 2.4 |
| Reads and prefetches on the workers | 6.0 | 5.2 |
| Encoding and decoding all messages between nodes | 2.0 | 2.2 |
| **The primary's µs per commit** | 75 | 62 to 72 |

These are profiles of three nodes and the generator on four shared cores. The second column's builds also have a new Raft path, which lowers the total, so an equal share is a gain.
Identical builds differed by 10% in µs, so the figures below are shares of a profile or counts.

## Design

| Memory | Owner | Reuse |
|---|---|---|
| A decoded request | The stream's `RequestDecoder` | By the next request |
| Each key's shard and hash, and the fingerprint's input | The planner, from a pool | By the next plan |
| The state of a commit, or of a Get of one key | One slot, which no message points into | After a success, at the gateway's next flush |
| A direct read's message | A slot of the bypass | After its worker has answered. One that the gateway takes over is left to the collector. |
| A direct read's state on the worker | The worker | By the next read, if it has not waited |
| The response to a commit or a small read | Encoded at once into the stream's chunk | After the send |
| The received message; the prepares and their mutations | Immutable, in a few allocations per message | None |

Only a success reuses memory. Every failure leaves its objects to the collector, so no error path knows of the reuse.
There is one planner and one coordinator. The decoders handle the common fields, and pass any other to the generated code, so a new field needs no change in them.
The simulator sends seven of eight requests through a decoder and reused slots, and the others as a unary call does.

## Each change's gain

`BenchmarkFreightCommit` runs the stages from encoded requests to encoded responses, without sockets and shards. Its driver takes about 800 instructions.

| Per commit | Direct reads (Go) | Bound reads (Java) |
|---|---|---|
| 36b4e663 | 30,400 instructions, 12 allocations, 3.7 KB, 5.0 to 6.3 µs | 34,700, 16, 4.5 KB, 6.0 to 6.8 µs |
| Now | 20,300, 2, 1.6 KB, 2.8 to 3.4 µs | 25,000, 6, 2.0 KB, 3.7 to 4.3 µs |

Decoding fell from about 5,300 instructions to 3,300, planning from 11,000 to 7,000, and allocation from 3,300 to 700. Size calculations of 1,300 went away.

The next three rows compare builds that differ in only that change, in two or three saturated runs each.

| Change | Without | With |
|---|---|---|
| Direct reads bypass the gateway under overload too, and count toward its limit. They used to pass through it from half of the limit on. | Gateway 8.1% | 5.7% |
| A message's prepares share allocations of up to 32 KiB | Planning 3.5% | 2.2% |
| A commit that arrives before the epoch of its direct read is delayed as a message, and not validated twice | Workers' messages 16.0% | 15.0% |

An earlier prototype with slabs of 8 KiB had gained nothing. Half of the cost of an allocation was the allocator's new span for every 8 KiB, which such a slab still takes.

The Go client's library took 4.9 times as long as the unchanged code that generates the workload, at 20,000 commits/s. That is the sum of three profiles, without system calls.

| Change | `Submit` | `Update` |
|---|---|---|
| 36b4e663 | 4.9 | 8.8 |
| Responses share allocations, and a finished transaction is cleared only at its next use | 4.4 | |
| A waiting `Submit` keeps its encoded request instead of 3.5 KB of state | 4.0 | 7.5 |

The generator's whole CPU did not fall measurably at that rate, where sockets and wake-ups take most of it.

The conformance suite's `BenchmarkUpdate` compares whole releases, so it includes the other changes of the commit path. These are two alternating runs of each, with both sites and the client on four busy cores.

| Updates per second | 36b4e663 | Now |
|---|---|---|
| Go, with today's client in both | 5,350 and 6,350 | 10,150 and 7,770 |
| Java | 2,550 and 2,230 | 2,710 and 3,060 |
| Python | 376 and 405 | 272 and 403 |

**Python has not gained.** Its own process takes 2.3 to 2.5 ms of CPU per update, and no function of the client stands out beside grpcio's unary call. It needs a `Batch` stream.

## Not built

| Option | Estimate, from the profiles | Reason |
|---|---|---|
| Clients send mutations in the stored encoding | Under 1% | The server must still validate each key, and hash the request in its own order. The sort would move to three clients, and old ones need the conversion anyway. |
| One packed batch of prepares, votes or decisions per node | 0.5 to 1% | The codec of all peer messages takes 2%, Raft's included. At the peak on six nodes, a batch would have about two records. |
| A table of key hashes for the leader | None | The leader's seeded hash of a key costs less than the table's cache line. |
| Reusing the received message's buffer | 0.5% | Any feature that kept a key or value would corrupt it silently. |
| Reusing prepares | 1 to 2% | A leader keeps one until the decision, and reads return its pending values. That needs reference counts between actors. |
| One-shard commits bypass the gateway | 2%, and a third of the gateway's time | About twelve rules of admission and acknowledgment would exist twice. |

## What stands in the way

The benchmark's 3 µs take about 8 in a node. The difference is probably cache misses and cold branches: a commit's slot and prepares are 30 cache lines, which pass through two or three cores.
No function of the streams or the gateway takes more than 0.6% of a node's CPU.

The gateway's loop takes 5.7% of a saturated node, so by that share it fills one core of 17. A larger node needs the last option above, or several gateways.

## A wrong guess

A buffer of 2 KiB for each read's response escaped to the heap, through a pointer to the struct that held it. That made the first version's reads slower than the old ones.
The gateway's benchmark could not show it, because the buffer is the server's. A profile of real nodes did.
