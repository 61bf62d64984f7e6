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
