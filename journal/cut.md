# Computing and using the cut

## Problem

The standby must show and promote an exact prefix of the commit order across all shards, at most 250 ms behind
with 60 ms each way, and the primary must know how far behind it is. The node that computes this can fail.

## What the standby applies

| Option | Used by | Verdict |
|---|---|---|
| Apply on arrival, read at a safe time, rewind at failover | YugabyteDB xCluster, CockroachDB physical replication | Promotion time grows with what must be reverted, and the base needs old versions. Not built. |
| One stream in global commit order | FoundationDB | No cut to compute, but one sequencer orders every commit and each mutation passes a log router. Not built. |
| Apply eventually, repair from a redo log | TiCDC | Consistent only at sync points. Not built. |
| Commit whole epochs | COCO, Silo | The cut is free, but every reply waits for its epoch. Not built. |
| **Log ahead of the cut, apply only up to it** | Rosé | Chosen. Promotion drops a tail, and took 539 ms with 9 s of backlog against 547 to 696 ms without. |

## Who takes the minimum

| Option | Verdict |
|---|---|
| Every node gossips its minimum to every other | One hop less, but quadratic, and nothing durable stands behind a value that a reader or the primary has seen. |
| The control leader, in memory | After a leader change and a lost standby disk, promotion could fork below a cut that the primary had already checkpointed to. |
| **The control leader, replicated before use** | Chosen. It costs one control-group commit per advance. |

Reports count only under the current mode version. That makes "every shard has applied the fence" and "the
minimum at the fence" the same computation as the ordinary cut.

A shard's timestamps can drop, after a lost disk, while reordered reports must not lower them. So a report
that looks older is ignored for one second and believed afterwards, unless its term is higher or its base is stale.

## Pacing

| Message | Interval |
|---|---|
| A node's reports to the leader | 4 ms on a standby or in a procedure; 50 ms on a primary, where no request waits for the watermark |
| Cut record | 4 ms, one in flight |
| Progress to the site's nodes | 4 ms, or 0.4 ms per node in a large site |
| Beacon to the other site's control nodes | 8 ms while the cut advances, otherwise 100 ms |
| Shard table for `status` | 100 ms, or 10 µs per shard and node: 1 s for 1,024 shards on 100 nodes |

Beacons go to all control replicas, so a new leader already has the latest one. The intervals for large sites
are calculated, not measured.

Measured from outside at 10,000 commits/s, on a 32-core machine at a load average of 85: lag p50 132 ms, p99
193 ms. A trace of one node shows the cut advancing every 10 to 25 ms, about the shards' close interval, and the
visible cut following within 10 to 20 ms. The link and the close interval dominate; the control plane adds
about 20 ms.

The first version compared the other site's whole summary by reflection on every evaluation, which was 7% of
an idle node's CPU. It now compares a version.

## Naming what pins the cut

The shard with the lowest timestamp always exists, so naming it says nothing. A shard counts as a backlog only
if it has not reached where the fastest shard was 250 to 500 ms ago, or has not applied the cut of that time.
The median was the first idea for the reference, but one slow node of two holds half the shards. A cause in the
primary is reported first, because it also shows up as a slow shard in the standby.
