# One standby machine must not stop the primary

## A restart

The [backlog limiter](admission.md) gave a shard three seconds of its drain rate, which is zero while its node is down.
Starting it at 60% of the limit would have made it useless for a slow shard, which by then has queued half a minute of work.
It now tells the cases apart: a shard is slowed only if its backlog ages while it drains. After an outage it is observed
for half of the backlog's age, because its connections are still opening.

`bench --rate 6000 --scale 0.02 --duration 25s`, with one of three standby nodes killed for 5 s; one run each on 3 saturated cores:

| | p50 | p99 | Retries | Highest lag |
|---|---|---|---|---|
| Before | 59 ms | 6,455 ms | 43,234 | 6.6 s |
| After | 55 ms | 172 ms | 678 | 6.7 s |

That leaves 1.3 s until writes are refused. The peak needed [more work](standby-restart.md).

## Longer work

A plain suspension ends once the lag has reached half the limit. A quick reboot therefore left it lifted for good, and a
failure of the link ended it before the work began. `standby suspend --node` records the node's process ID, and ends when
another process runs or the node is no member. A wiped node can be back before the lag has risen, so the cut must also pass a timestamp issued after that.

A two-node standby has no control majority without either node. `node remove` now gives the order that `node recover` gave,
which loses nothing while the primary answers, and refuses otherwise. The survivor sends no beacons, so it names the dead node in a message of its own.

## Automatic suspension

A standby cannot know what a silent primary does, so no window with an end is true once the primary may lift the limit by itself.

| Option | Verdict |
|---|---|
| Suspend only after the standby has recorded it | Keeps the bound, but fails when the standby is lost, which is the purpose. |
| **Announce the setting, and report open-ended windows while it is on** | Chosen, and therefore off by default. |

The trigger is a cut that stands still below the watermark, not the lag, so a slow standby still throttles. A primary without
a confirmed cut never suspends: it may have started from old disks.

## A removed node that recovered a shard

The runbook's test hung once: node 6 was removed, node 5 was killed 2 s later, and its removal stopped at 8 of 9 groups. The logs show that node 6 still had
its old replica of a shard that had moved to node 5, and recovered that shard's quorum at the same time as node 4, which does not ask a removed node. A node
outside its site now recovers nothing. Without that rule, the hang recurred in 1 of 32 repeats.

`TestStandbyDiskLosses`, seed 91003086 at 5e34d3e, was [fixed later](history-proofs.md). A standby shard that is recovered from a disk two switchovers old keeps an empty
range above the first fork, and is rolled back as diverged. Nothing is lost, but it should fork at the successor of its own timeline.
