# A machine that lacks CPU

## Problem

In the large run, one machine lost 4.4 to 5 of its 8 cores to its host. It kept its 13 leaderships for over 4 s, the log blamed its disk, and 64,464 commits were missed.
[Shedding](shedding-hysteresis.md) reacts to busy loops and moves one leadership at a time, never the sequencer's. The verdicts on [disks](slow-disk.md) and [networks](slow-network.md) need 20 ms for a second.

## The signal

| Option | Verdict |
|---|---|
| The lateness of the tick timer | Not built. It is portable, but an idle Go process rounds a sleep up to a millisecond, which is the size of the effect. |
| Waiting time over running time | Not built. An idle node runs for microseconds per wake-up, and would have the highest ratio. |
| The machine's pressure stall information | Not built. It includes other processes' waits, and no steal time. |
| **The mean wait per time slice**, from the threads' `schedstat`, plus their share of the cores' steal time | Chosen. It is what each hop of a request pays, and it stays high after the node has drained. |

## The verdict

- A node uses the lowest of its last three samples, or their median over a second, and reports the highest of the three. Nodes that become slow together therefore see each other first, and none drains.
- It drains like a node with a slow disk, so all of its leaderships and the sequencer move at the next Raft heartbeat, and clients follow. The hold time doubles in the same way.
- Peers with the same kernel, cores, control group and priority do not count. Moving work to them gains nothing, and their samples differ by chance. That is what keeps local clusters and tests from flapping.
- The sequencer leaves at a shorter wait, compared with the best other control node and after a second, since one transfer relieves every transaction.
- While it lasts, the disk and the network get no verdict, so the true cause is named.
- Each shard returns at its own time within 8 s. A machine that cannot bear the load is found out with few of them.

## A cascade in the first version

In the first run of `drill slow-machine`, on a machine with a load average of 140, all four nodes drained at once for seconds, without any injected fault. A node that got more leaderships had longer waits,
because its own threads shared its one core, and it compared itself with drained nodes, which had less to do. Three rules followed:

- The wait in the run queues counts only by the share of the cores' busy time that other processes have.
- Draining peers are left out of the comparison.
- At most about a third of a node's neighborhood drains for CPU. A further node replaces one of them only if it waits three times as long.

## Shedding stopped on slow nodes

Shedding required the request rate from which batches are paced, about 6,500 a second. A node with 30 ms per batch serves fewer, so it kept its leaderships, and 9% of all commits failed.
It now needs 500 a second, and the permission lasts until the overload has ended.

## Separate machines

One machine has no steal time, so six with 8 cores had to show whether the verdicts fire or flap under a real host's noise. They ran 150,000 commits/s with TLS and without a standby, in one verified run per version.
Sixteen busy loops ran for 10 s beside the control leader, and later beside a node whose peer had been killed. The figures are one generator's p99 per second, in ms.

| | 36b4e663 | New |
|---|---|---|
| No fault, median second | 60 | 44 |
| The control leader is slow: the verdict, and its cause | After 1.7 s, "slow disk" | After 0.45 s, "slow CPU" |
| The worst second; the median one after 2 s | 582; 72 | 229; 50 |
| Its return: the worst second | 259 | 72 |
| Beside a dead node: the verdict | After 1.6 s, "slow disk", and 4 leaderships stayed | After 0.39 s, and none stayed |
| The worst second; the median one after 2 s | 369; 150 | 181; 96 |
| Its return: the worst second | 112 | 67 |
| Misses of all generators | 74 | 2 |

The new build also had other changes. No other verdict fired in it, also not at 300,000 commits/s. The nodes reported these waits:

| Machine | Wait |
|---|---|
| Up to 0.4 cores of steal time | 5 to 70 µs |
| 1 to 2 cores | 50 to 500 µs. Its fetches and confirmations took 1.5 times as long. |
| Beside the busy loops | 400 to 2,600 µs |

The sequencer's minimum was therefore lowered from 300 to 120 µs, which those runs did not have.
