# The cost of an idle site

## Problem

A default local cluster without clients used 1.2 cores. [Earlier attempts](event-loop-and-transport.md#idle-cost)
traded that against standby lag, because one shard that closes timestamps slowly holds the cut back for all. Per
second, a primary node ran 1,900 loop batches, 630 socket writes and 65 log syncs. No function stood out.

## Options

| Option | Verdict |
|---|---|
| The control leader decides from the shard reports | Reports and updates are paced, so the first commit would wait up to 60 ms longer. Not built. |
| Stop closing altogether | Silence counts as lag, and the lag limit depends on that. It would need a second proof that nothing is missing. Not built. |
| Ticks every 100 ms | About five paced steps lie between a close record and the primary's lag reading, which would come to about 1 s. Not built. |
| **An idle bit in the heartbeats, sent at once when it clears** | Chosen. One hop wakes the site, and a beacon wakes the standby before the first change batch arrives. |

A node is active for 2 s after a request of any kind, and while anything is wrong: a dead or draining node, a
procedure, a shard without a leader or with a lagging replica, a prepare in doubt, a standby that is behind. So the
slow pace never applies to recovery, and only its first step, the detection, can be up to 40 ms later.

## Result

Two clusters side by side for 8 s, at a load average of 290, including the link emulator:

| | Cores | Context switches/s |
|---|---|---|
| Before | 1.25 | 28,000 |
| Ticks every 50 ms, closes every 300 ms, Raft heartbeats and stream acknowledgments every 600 ms | 0.45 | 10,900 |

One later run of 5 s on an idle machine gave 0.32 cores. The four intervals were not measured separately. In the simulator, the first commit after idleness is visible on the
standby within 200 ms plus the link's delay (`TestFirstCommitWakesIdleSites`).

## What went wrong

- The lag reading rises to about 0.5 s, which I took for cosmetic. The control leader's own estimate also guards
  the switchover, which it refused on a loaded machine at 1.14 s. That estimate now leaves out the idle intervals.
- The change shifted the simulator's random numbers, and a test of shared slow disks failed. It failed for 6 of 60
  seeds without the change too: a peer that had just finished a stalled write reported a fast disk. Reports now
  cover four heartbeat intervals, and 0 of 60 fail.

## Why it was removed

The mode reached into 14 files. It gave six things a second timing: ticks, Raft heartbeats, close records, stream
acknowledgments, the backlog age and the lag estimate. Each later timer had to consider it, as the postponed applies
of followers did. A deployment with any traffic never enters it, so it saved CPU only where CPU was spare. f01edcb
still has it.

A default local cluster (3 + 3 nodes, 64 shards, the link emulator included) on five cores, measured for 5 s from 4 s
after its start, alternately, at a load average of about 60:

| | Cores | Standby lag |
|---|---|---|
| With idle mode | 0.38, 0.37, 0.34 | 298, 299, 449 ms |
| Without | 0.78, 0.81, 0.81 | 241, 190, 259 ms |

Other work shared those cores, which merges wake-ups. Expect up to the 1.25 cores above on a quiet machine. The cost
falls on large local clusters, which were not measured again: 100 idle nodes took 9.8 cores with the mode.

A node of 4d6bfe6 slows down only while every peer's heartbeat has the idle flag, and a standby only while its
primary has it. New nodes omit the flag, so one of them keeps its site at the full pace. Four mixes were left idle for
6 s, and then committed and read a key: one new standby node, a new standby (lag 500 ms behind the idle primary), one
new primary node (220 ms), and a new primary with an old standby (239 ms).
