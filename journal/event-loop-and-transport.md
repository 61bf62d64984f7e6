# Event loops and the peer transport

## Problem

The actors are pure state machines. Something has to run them and carry about 2 million
messages per second between three nodes, without ever blocking an actor, with bounded
memory, and with a dead peer noticed at once.

All figures here come from a 32-core virtual machine that was shared with other heavy
jobs (load average 10 to 125). They are single runs and show proportions only.

## Event loop

One goroutine per actor. Its mailbox is a slice under a mutex, which the loop swaps out
whole. A batch's output goes to each local mailbox and each connection under one lock
acquisition. Alternatives, rejected by reasoning and not built:

| Alternative | Why not |
|---|---|
| A Go channel per actor | One lock operation per message, and a bounded channel between two actors that send to each other can deadlock |
| A fixed pool for `Env.Go` | A checkpoint takes seconds and would starve reads. Jobs start at once instead, on reused goroutines; the actors bound their number |
| A ticker per loop | The loops of an idle node would wake at different times |

Backpressure applies only where work enters the node: a data connection's reader waits for
a full mailbox, and a client stream waits for the gateway's. The loops never wait, so no
cycle exists. Control messages must not wait, and are dropped at four times the limit.

`go test -bench RoundTrip ./internal/server/eventloop` runs three nodes of four workers over
loopback, with 400-byte requests and no pacing. With two data connections per peer:

| Requests in flight per node | Messages/s | CPU per message |
|---|---|---|
| 1 | 47,000 | 62 µs |
| 64 | 302,000 | 21 µs |
| 1,024 | 1,982,000 | 3.3 µs |

The first guess was that encoding and allocation would dominate. They did not: at 64 in
flight, 29% of the CPU was socket system calls and 28% the Go scheduler. The cost is per
batch, not per message. The first profile of the whole system at 50,000 commits/s agreed,
with 20% in system calls and 9% in the scheduler on the primary nodes.

## Pacing

Batches grow by themselves only once the CPU is exhausted. Pacing makes them grow earlier:
above 4,000 requests/s on a node, a loop sleeps out the rest of an interval that rises with
the rate. The signal is client requests, not loop events, because Raft traffic keeps the
event rate high even with a few clients, whose latency must not suffer.

Runs one after another were useless on the shared machine: the same build at 100,000/s
offered delivered 99,862/s and, a minute later, 30,285/s. Each row below is therefore two
clusters that ran **at the same time**, for 5 s. Compare within a row only.

| Rate | Change | Primary CPU per commit | p50 |
|---|---|---|---|
| 30,000 | No pacing → about 1 ms | 161 → 139 µs | 48 → 98 ms |
| 30,000 | No pacing → about 2 ms | 145 → 127 µs | 86 → 159 ms |
| 20,000 | No pacing → about 1 ms, load average 99 | 192 → 202 µs | 112 → 116 ms |
| 20,000 | About 1 ms → about 2 ms | 374 → 311 µs | 15 → 23 ms |
| 20,000 | Loops aligned to multiples of the interval | 230 → 227 µs | 55 → 57 ms |
| 20,000 | Two data connections per peer → one | 318 → 307 µs | 19 → 20 ms |
| 20,000 | Huge pages for the heap | 238 → 214 µs | 46 → 65 ms |
| 30,000 | The same, twice | 214 → 224, 211 → 215 µs | 34 → 38, 24 → 34 ms |
| 30,000 | `GOGC` 400 → 100 | 254 → 250 µs | 21 → 21 ms |

Pacing saved 12 to 17% in three of four pairs, and cost far more latency than its interval
when the machine was oversubscribed, probably because a sleeping loop also waits to be
scheduled again. These runs were too short and too noisy to decide huge pages or `GOGC`, so
the values in the code do not rest on them.

## Idle cost

An idle cluster of six nodes used 1.83 cores. Heartbeats and close records were spread over
all ticks, so every tick woke every peer. Putting those of one node into the same tick gave
1.53 cores in the next run. A later run gave 1.17 cores, beside a cluster with `GOMAXPROCS=1`
at 0.85. What remains is about 800 socket writes and 45 log syncs per second on a primary
node, most of them for closing timestamps every 80 ms. A longer interval would lower that,
and raise the standby's lag at light load by as much.

Four builds then ran side by side at a load average of 33, for three windows of 10 s (user and system time of
the six nodes). A primary node switches context about 3,800 times a second, and its profile is mostly system
calls and the Go scheduler, so only fewer wake-ups help.

| Build | Cores | Kept |
|---|---|---|
| Before | 1.39, 1.39, 1.43 | |
| Stream acknowledgments, leader announcements and idle epoch fetches aligned to shared ticks | 1.21, 1.24, 1.26 | Yes |
| Also closing every 100 ms, in the heartbeat's tick | 1.04, 1.06, 1.07 | No: up to 20 ms more lag at light load, where p99 is already near 250 ms |
| Closing every 400 ms, acknowledging every 200 ms | 0.71, 0.73, 0.74 | No: up to 320 ms more lag |

The target of one core is missed on this busy machine. Slower closing is free only while the whole site is idle,
because one idle shard holds the cut back for all. That needs a site-wide activity signal, which came later:
see [idle-sites.md](idle-sites.md).

## Transport

| Decision | Reason |
|---|---|
| Plain TCP with checksummed frames, not gRPC | One write carries the output of all actors, and a decoded message aliases its frame |
| Each node dials its own connections | No tie-break for simultaneous dials, and a one-way partition affects one direction. It doubled the packets, so [nodes now share a socket](scale-out.md) |
| A control connection per peer | Heartbeats and epoch fetches never wait behind a 17 MB append |
| One data connection within a site, 16 across sites | One is cheaper (table above); at 120 ms, one carries only about 15 MB/s |
| Drop when the queue is full or the dial fails | Every protocol retransmits, and a blocked worker would stall all its shards |
| A JSON handshake | Nodes of any two versions can tell each other why they are incompatible |
| An inbound connection counts from its first frame | A paused node finds abandoned connections in its accept queue; one of them must not replace the live one and raise a false `ConnectionLost` |
| `TCP_USER_TIMEOUT`, and a short dial timeout | After a long partition, retransmission backoff would keep a connection silent for about as long again |
| TLS records of one write are buffered together | `crypto/tls` makes one system call per 16 KiB |

The timeout is tested with a peer that stops reading. A test with real packet loss was not
possible, because the kernel had no `netem`.

A full mesh of 100 transports in one process established its 9,900 control connections in
1.5 s, at 96 KiB of heap and stack each. An earlier attempt, which sent each message only
once, lost at least one. The cause was not found: a dial timeout would explain it, and the
process was also within 100 descriptors of its limit.

## Client streams

A `Batch` stream has a receiver, which validates requests outside the loop, and a sender,
which encodes whatever has accumulated. Bounding outstanding requests does not bound memory,
because a 20-byte `Get` can return 4 MiB. So the bound is on unsent response bytes, and
beyond it the result of a read is replaced by `THROTTLED`. A commit's result is small and is
never replaced. Unary calls have no such bound: gRPC does not tell a handler when its
response has left.

## HTTP and JSON

The first version used Vanguard to transcode into a second gRPC server. The node did not
start: version 0.4.0 matches rule selectors by prefix, so the rule for `Get` also claimed
`GetTopology`. It also ignores unknown JSON fields by default, which turns a misspelled
`conditions` into an unconditional write. grpc-gateway would add generated code and its
dependencies to the package that clients import. Calling the generated gRPC handlers with
`protojson` takes about 40 lines and serves each new method automatically.
