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
- At most a third of a node's neighborhood drains for CPU. A further node replaces one of them only if it waits three times as long.

## Shedding stopped on slow nodes

Shedding required the request rate from which batches are paced, about 6,500 a second. A node with 30 ms per batch serves fewer, so it kept its leaderships, and 9% of all commits failed.
It now needs 500 a second, and the permission lasts until the overload has ended. With that delay on one of six local nodes at 10,000 commits/s, 36b4e663 kept all 11 leaderships,
and the new build had 8 after 2 s and none after 4. The p99 of those verified runs was 251 and 155 ms.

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

## A slow follower that a quorum needs

Beside the busy loops, the drained node used only 0.55 cores, and a log sync still took 7.7 ms. Its own work was not in the way. Each of the writer's wake-ups waited for a
whole time slice, because nodes [turn wake-up preemption off](thread-preemption.md). A C program beside two busy loops on one core woke 3,586 µs late under `SCHED_BATCH`, 240 under `SCHED_NORMAL`, and 199 with a slice of 0.1 ms as well.

| Option | Verdict |
|---|---|
| **`SCHED_NORMAL` from the first long wait until the verdict ends** | Chosen. It would hide the signal, and the leaderships would return and leave again. So one thread sleeps six times per sample under `SCHED_BATCH`, and its wait is the lower bound. |
| **Checkpoints and compactions plan with a quarter of the cores**, unless they are urgent | Chosen. The idle loops of a drained node would offer them cores that it does not have. Not measured by itself. |
| Postponing the application of entries | Not built. The workers were 11 to 14% busy, and entries are logged and acknowledged outside them already. |
| A temporary log-only replica on a healthy node | Not built. It needs a membership change and a log tail per shard, which takes longer than these 10 s episodes last, and it cannot lead if the other voter fails. |

One verified run followed, on 6 + 2 machines with a round trip of 120 ms, at 150,000 commits/s for 90 s. It had no miss, a p99 of 79 ms and a lag p99 of 557 ms. It switched the policy only with the verdict.

| Event | One generator's p99 per second, in ms |
|---|---|
| No fault | 42 to 69 |
| A primary is killed | 43 to 115 |
| Busy loops beside a second one, whose log sync took 3.3 ms | 391 in the first second, then 63 to 108 |
| The dead node restarts after 30 s, and catches up in 3 s at up to 357 MB/s | 45 to 118, at the full rate |

The first second's p99 is the time for which the node leads without CPU. That is why the policy now changes at the first sample, and the verdict is no longer left to the next heartbeat.

The catch-up needed no further pacing. The fall to 45,000 commits/s that was once seen had all nodes on one saturated disk.

Node 1 of that run lost up to 2.6 cores to its host. It gave up the sequencer 1.7 s after its start, and drained three times, for 12 to 21 s or longer. Once a second node drained with it while a
third was dead, and the p99 rose to 184 ms. The limit of a third is now rounded down.

## What was kept

The ordinary shedding and [balancing](leader-balancing.md) stay. A hot shard or a slower processor causes no wait for other processes, and at 300,000 commits/s they had moved up to 5 of 11 leaderships
off machines whose steal time was below the verdict's limit. So does the rule that counts an agent's pauses as a slow network, because a CPU quota or `SIGSTOP` may not show in the run queues.
