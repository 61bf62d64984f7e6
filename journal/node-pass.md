# Passes in place of one goroutine per queue

## Problem

At the peak, Go's scheduler, `sysmon` and the event loops took 15 of the primary's 109 µs per commit, and the sockets 16. With 15 times larger
batches they took 5 and 8. Each socket's reader and writer, the gateway and every worker had a goroutine with its own timer, so a commit cost
1.7 system calls and 0.3 to 0.6 context switches.

## Options

| Option | Result |
|---|---|
| One goroutine that polls the sockets and runs all actors, with the readers as coroutines | A prototype saved 7.8 ± 1.7%. It used at most one core, so its p50 was 4 ms higher and its saturation rate unchanged. One slow batch stopped everything, a full mailbox could deadlock it, and it could not poll TLS. |
| A loop per core, each with its own gateway | Not built: epochs and admission would have to be split. |
| **Overlapping passes** (`sys/pass`) | Chosen. |

A timer starts a pass in every interval, on any idle goroutine. Each task has a mutex, which a pass only tries. That one rule replaces
the prototype's special cases: a reader may wait for a full mailbox, and a writer for a paused peer, because the next pass skips them and serves the rest.
A stage whose tasks have recently taken over half an interval is shared, and whoever finishes last continues, so nobody sleeps to wait for a helper.

A polled socket has `SO_RCVLOWAT` of 256 KiB, so packets wake no thread. Its goroutine still waits on it, which makes that the path for
bursts and for the end of the connection. `crypto/tls` keeps a partial record after a temporary error, so polling needs no coroutine: the frame reader only has to resume.

The agent and the control connections stay outside, so that no heartbeat waits for a pass.

## Measurements

On 12 cores of a machine with a load average above 100: 3 nodes, 32 shards, 4 workers each, tmpfs, 60,000 commits/s for 10 s, alternating and verified.

| | 36b4e663 | Passes |
|---|---|---|
| Primary µs per commit | 92.4, 95.9 | 75.9, 82.2 |
| System calls per commit | 1.44, 1.69 | 0.80, 1.08 |
| Context switches per commit | 0.26, 0.30 | 0.15, 0.24 |
| p50 in ms | 13.6, 11.8 | 20.0, 15.2 |
| p99 in ms | 38.9, 33.0 | 51.2, 33.5 |

Each node had 1.4 threads waiting for a core in such runs, and a pass that loses its core delays all of its later stages.
In virtual time, where computing is free, the p50 fell from 6.6 to 6.1 ms.

### Switched within one run

Every process changed its variant every 500 ms by the wall clock, for 45 s at 60,000 commits/s with the standby. The error is one standard error.
A first attempt had four variants, whose cycle of 2 s aliased with the audit of every second. Only its variants of the same parity are compared here.

| Change | Primary µs per commit | Standby | Kept |
|---|---|---|---|
| Own goroutines at 1 ms, against passes at 1.5 ms | 103.1 ± 1.4, 87.1 ± 1.6 | | Yes |
| The whole flush interval at 1, 1.5 and 2 ms, on disk | 96.5 ± 1.6, 90.1 ± 1.5, 84.0 ± 1.1 | | 2 ms from 44,000 requests/s per node |
| A standby in passes of 4 ms, while it receives over 2 MB/s | | 19.0 ± 0.2, 19.4 ± 0.7 | No. It switched 20% less, but polled its 48 sockets mostly in vain. |
| 2 ms of timer slack for `sysmon` | 92.9 ± 1.0, 90.3 ± 0.9 | 20.7, 20.4 | No. It needs `CAP_SYS_NICE` and a guess at which thread that is, and the threads that `sysmon` starts would inherit the slack. |
| At 1,500 commits/s, small frames written by the goroutine that sends them (the commit "Write small frames on the goroutine that sends them") | 2,289 ± 36, 2,293 ± 29; in another run 2,283 ± 49, 2,244 ± 30 | | No. A commit took 0.55 ms in its gateway in place of 0.58. |

At 1,500 commits/s nothing is batched, and half of the CPU is in the kernel. I expected hand-offs between
goroutines to be the rest, but a second goroutine usually runs on the thread that has woken it. Even with two processors, a commit cost 1,834 µs in place of 2,201.

### What the longer interval costs

In virtual time at 80,000 commits/s:

| | p50 | p99 | Reads and writes per commit |
|---|---|---|---|
| 1 ms | 6.0 | 9.6 | 0.76 |
| 2 ms | 11.8 | 22.4 | 0.33 |
| 2 ms, with responses and log syncs at the end of a pass, and acknowledgments sent at once | 10.4 | 18.8 | 0.37 |

I expected 8 ms from the last row. The client's own two waits, the wait for a shard's next entry and a round trip between two nodes remain, each of which is a whole interval.
