# The load generator and its verifier

## Problem

On one machine the generator shares 32 cores with both sites. At 150,000 commits/s there are 213 µs per
commit for everything, so the goal for the generator and the client library together was 15 µs. The verifier
has to account for every one of tens of millions of operations without costing much of that.

## How it was measured

Against a throwaway gRPC server in another process (not kept): three "primary" streams and one "standby",
which store the loaded rows and acknowledge everything else after 5 ms. The figure is
`client_cpu_us_per_commit` of `plimsoll bench --endpoints ... --scale 0.3`, over 4-5 s, audits included.
The machine was a 32-core AMD EPYC VM **that other jobs were using**; the load average is given with each
row. CPU per commit is comparable between rows, latency and the highest rate much less so.

## One goroutine per transaction: 50 µs and unstable

The first driver kept a LIFO pool of worker goroutines that called the blocking client, with striped
histograms and a locked stall tracker. Generating an operation took 0.6 µs in a microbenchmark, and I
expected about 15 µs in all. That guess was wrong by a factor of 3 to 7.

| Setting | Offered | Achieved | µs per commit | Load average |
|---|---|---|---|---|
| defaults (scale 1) | 150,000 | 118,000 | 111 | 9 |
| `GOGC=800` | 150,000 | 118,000 | 107 | 8 |
| `GOGC=800 GOMAXPROCS=8` | 150,000 | 148,000, p99 403 ms | 51 | 7 |
| the same | 75,000 | 75,000 | 54 | 4 |
| the same, heap advised `MADV_HUGEPAGE` (scale 0.1) | 75,000 | 75,000 | 51 | 13 |
| `GOGC=800 GOMAXPROCS=4` | 150,000 | 70,000 | 79 | 8 |
| `GOGC=800 GOMAXPROCS=1` (scale 0.1) | 25,000 | 5,000 | 307 | 13 |

The profile was flat, with time on the first instruction that touched each object. Two microbenchmarks explain it:

| Operation on this VM | Cost |
|---|---|
| A cache line from another core | 260-440 ns; 53-78 ns for 5 of 31 vCPU pairs |
| A dependent random read in 1 GiB | 550-610 ns; 370-395 ns with huge pages |
| A page fault | 2.3-2.5 µs |

A goroutine that wakes on another core pulls over its stack, its channels and its transaction, three or four
times per commit. It is also self-reinforcing: a backlog means 65,000 stacks, and the collector spent 21% of
the time scanning them. Tuning the collector, the thread count or the page size does not remove any of that.

## Callbacks: 15-18 µs

`Client.Submit` runs the first attempt of a transaction on the connection's own goroutines. Any failure moves
it to a goroutine in the code of `Update`, so retries and resolution exist once. The driver became one
scheduler goroutine that also does all the statistics, fed by one completion queue. What crosses cores is a
small `Execution`; its plan is generated again when needed, and the buffers come from per-core pools.

| Version, alternately, 100,000/s offered | µs per commit | Achieved | Load average |
|---|---|---|---|
| goroutines (b735827) | 138, 177, 165 | 43,000, 41,000, 33,000 | 78-98 |
| callbacks | 17.5, 16.2, 18.4 | 100,000 each time | 86-103 |

At 150,000/s and a load average of about 40, callbacks took 15.1 µs (14.9 with `GOGC=800 GOMAXPROCS=4`, 13.9
with `GOGC=800`; single runs, so the collector's settings were left alone). By cumulative profile: building
writes 1.5 µs, encoding and queueing 2.0, receiving and decoding 1.4, system calls 1.2, the Go scheduler 1.4,
the collector 0.8. The table of pending calls, a Go map, costs about 1.3 µs; a ring indexed by request ID
would be the next step.

## Beyond 150,000/s

The scheduler goroutine was 54% busy at 150,000/s. It now hands every full round of 256 operations to another
goroutine, which changes nothing while a millisecond has fewer. At 300,000/s offered:

| Version | Clients | Achieved | Load average |
|---|---|---|---|
| scheduler submits everything | 1 | 134,000, 125,000, 129,000, 142,000, 113,000, 107,000 | 15-86 |
| full rounds handed off | 1 | 126,000, 145,000, 155,000, 167,000, 118,000, 144,000, 114,000 | 16-86 |
| scheduler submits everything | 4 | 80,000, 131,000 | 42-46 |
| full rounds handed off | 4 | 209,000, 310,000 | 35-44 |

Neither change helps much by itself, because one goroutine per stream, on either side, is the other limit.
The default client count therefore follows the rate. The overloaded profile also showed the client's scan for
expired calls taking 10% of the CPU, under the connection's mutex; it now runs less often behind a backlog. Its
gain was not measured separately. 300,000/s within the latency limit has not been shown from one process.

## Sleeping

An idle Go runtime rounds a timer up to a millisecond, and latency counts from the intended start, so
`time.Sleep` would add as much as a commit takes at light load. The scheduler sleeps in `select(2)` there. That
keeps its thread's processor, so goroutines that it has just woken can be left waiting: I suspect it in the
`GOMAXPROCS=1` row above. With at most two processors, or above 10,000 operations per second, it uses `time.Sleep`.

Light load is not cheap per commit: on a real cluster at 7,000/s the generator used 166 µs per commit, about
1.2 cores (load average 45-68). I did not profile that; nearly every request is its own gRPC message there,
and the audits are a fixed cost.

## What the verifier stores

| Option | Why not, or why |
|---|---|
| Keep every key and value written | About 650 B per commit: 6 GB for one run. |
| A count and a checksum of the writers in each rewritten row | Nothing to store, but `settle` inserts no row, so deciding which transactions of unknown outcome were applied is a subset-sum problem per row. |
| **Each operation records the revision that it read** | 32 B per operation, no pointers. Walking back from the final value gives the exact set of applied rewrites, so lost updates, aborted attempts and unknown outcomes are all decided. |

Keys and amounts are regenerated from the seed and the operation's ID. Verifying 7.0 million rows on both
sites took 2.8 s; loading 6.1 million took 6.7 s.

## Reading the workload's definition

- A transaction on k shards posts to k accounts, one per shard. Using k-1 would be lighter, but needs a special
  case for k = 2. Choosing a new shipment's ID to fall on an account's shard would move data to the hot shards.
- Values alternate 24 shared bytes with 16 random ones. Snappy gives 1.85:1 on 4 KiB and 1.98:1 on 8 MiB, zstd
  2.14:1 and 2.38:1. Slices of one random pool would be cheaper, but would compress far better in large batches.
