# Goodput under overload, and the backlog after a fault

## Problem

At four times its capacity, a one-core cluster fell from 8,600 commits/s to 2,500. The backlog of a stall is a short overload: after
a kill at the peak on separate machines, the slowest node refused 111,000 requests, and the p99 was 1.0-1.3 s for three seconds.

[Admission](admission.md) refused the right amount, but each refused request had been decoded and planned. Its retry lost its
position, waited for a token until its deadline, and could then commit unacknowledged.

## A window in the client

| Option | Verdict |
|---|---|
| Drop requests at random in the client, by the share that was refused | Not built. The backlog of a node failure must cost time only. |
| Serve the newest request first | Not built. The oldest transaction sets the tail after a stall, and callers in a closed loop would starve. |
| Limit a client's concurrent transactions | Not built. Nested transactions could deadlock, and one slow node would take all slots. |
| Limit each connection's unanswered calls, and queue only new work | Chosen. A refusal takes one slot, and 32 successes add one. |

A queued request is dropped up to 1 s before its deadline. As with retry tokens, 10 s separate a backlog from an overload; then
it waits at most 1 s. That is abrupt: on an overloaded node in a large run, 16,670 requests failed in that one second.

All local figures are noisy, from a machine at a load average of 20 to 65. Three primaries and a standby shared one core, with
`bench --scale 0.02 --timeout 5s` on two others. Capacity is the rate with `--max-in-flight 1200`. Every run verified.

| Commits/s | Capacity | Without the window | With it |
|---|---|---|---|
| 32,000 offered for 16 s | | 4,243 | 7,518 |
| 36,000 for 14 s, alternating; with the two small changes below | 4,897, 4,028, 3,647 | 3,956, 3,344, 4,090 | 5,099, 3,647, 3,738 |
| 32,000 for 60 s, with all changes of this entry | 7,013 before, 5,257 after | | 7,585 |

Two small changes have tests, but no figures of their own. Refusals no longer count as completions, and the wait for a token ends before the deadline.

Later, ten otherwise idle machines each ran that cluster at scale 0.05, for 60 s with `--max-in-flight 1200` and then for 60 s at four times that result. The first gave 2,835 to 5,097 commits/s,
and the second 95 to 153% of it, with a median of 115%. All runs verified. So goodput holds, but a closed loop understates the capacity.

## Silence is not recovery

I nearly took the 3,738 for noise, but that run had five seconds at 2,050/s or less. Stalling all logs for 1.2 s reproduced it.
An interval without completions reset the gateway's limiter and raised its limit by a quarter, and my window grew likewise. A deep queue is
answered in bursts, with more such intervals between them. Past 2 s, prepares turned into queries, which added work.

| 24,000 offered for 14 s | Before | After | Change |
|---|---|---|---|
| Stall during the overload | 2,506, with 11,005 unknown outcomes | 5,208 and 5,646, with none | A slow verdict outlasts up to 1 s of silence, and a window without progress grows linearly |
| The same, from a client without a window | | 4,277 | |
| Stall at its start | 2,740, with 15,383 | 4,811, with none | A gateway that completes nothing admits 300 ms of work, not 100,000 calls |

## Node faults

A vote's latency included the election before it, which could shrink a new leader's prepare window to 16. A test shows that; it has no figure.

`drill SCENARIO --shards 16 --duration 4s --warm-up 3s` on three cores, which sustain about 12,000 commits/s. The fault hits the control leader.
One run each, and the newer binary has many other changes.

| Scenario | Rate | Slowest transaction at 4d6bfe6 | Now |
|---|---|---|---|
| `pause-node` | 7,000 | | 0.8 s |
| `pause-node` | 10,000 | 10.4 s | 1.5 s |
| `partition-node-one-way` | 7,000 | | 1.2 s |
| `kill-node`, with the restart | 10,000 | 5.1 s | 2.3 s |

The second of the kill had a p99 of 208 ms at 4d6bfe6 and 352 ms now. The worst seconds followed the node's return: 3.6 and 0.9 s.
At 13,000/s, above the capacity, a one-way partition cost 64 misses. Those that were printed came from lock queues.

A wrong guess: that the warm successor often loses the election because its log is an entry behind. In six kills on separate machines,
the election counts showed that for about three shards in all, so nothing was built.

## Open

The call limit is still 100 ms of completions. A site whose calls take longer than that without any queue is throttled below its capacity.
