# Forwarding around failed links

## Problem

Raft needs only a connected majority. A transaction also needs the leaders of all its shards, and the watermark a report from each.
One end of each failed link therefore withdrew. With 64 shards on six nodes, [three cut links](bugs/three-cut-links-with-64-shards.md) could stop all writes, whichever ends withdrew.

## Options

| Option | Result |
|---|---|
| Search for the ends that leave every group a leader | Released in cf0baf1d. No selection exists for 6 of the 15 sets of three disjoint links, and the search was exponential. Deleted. |
| Move replicas away from failed links | Not built. A copy takes hours at full size, and writes stop after seconds. |
| Forward only shard reports | Not built. The watermark would advance, but some gateway would still not reach some leader. |
| A routing protocol with any number of hops | Not built. It needs loop prevention, and helps only two nodes without any common neighbor. |
| Forward every message through one intermediate, beneath `actor.Env` | Chosen. No actor but the control agent knows of it. |

## Design

Each heartbeat lists the peers whose direct link its sender suspects, which it does 200 ms before the verdict. Both ends of such a link select an
intermediate that lists neither, and send it a copy of each heartbeat. Other messages take the route only after those copies have arrived in both
directions, so a dead node attracts no data. Direct heartbeats continue, and end the route.

A node lists only its own suspicions. If it also listed those that it has heard, the two ends would keep each other's route forever.

The intermediate passes a message from the receiving connection to the transport's bounded queue for the same lane, without an actor and without decoding it.
It accepts the message only from its origin's authenticated connection. The destination trusts it for that, so one member can claim to be
another member of its site. Its certificate already counts as `admin`. Removed nodes and the witness can take no part. From deployment version 5, a route can also [lead to the other site](bugs/three-cross-site-links-stop-writes.md).

Without a late heartbeat, nothing more is sent. A message costs one atomic load, 2.6 to 3.7 ns in three runs of `BenchmarkRouteMessageWithoutRoutes` on a busy machine.
Selecting an intermediate scans the peers once per suspected link and heartbeat.

## Measured

`plimsoll drill partial-partition --scale 0.01 --shards 12 --memory 512MiB` cuts one link at 1,000 transactions per second.
The seeds 1 to 3 ran alternately on four cores of a machine with a load average of 30. All runs were verified, and had no miss.

| Build | Recovery, ms | Longest stall, ms | Slowest request, ms |
|---|---|---|---|
| cf0baf1d, which withdraws | 691, 693, 689 | 223, 503, 318 | 782, 758, 740 |
| Forwarding | 94, 198, 94 | 155, 77, 136 | 227, 414, 218 |

The intermediate's load at peak traffic has not been measured.

## What still withdraws

One end still withdraws, by the rule for a single link, before `upgrade finalize`, and if no node reaches both ends. So does a node with [several stalled links](bugs/slow-node-blocks-resolution.md),
whose forwarded data would stall one intermediate after another. Several such nodes at once can still withdraw all voters of a group.
A link that [flaps](bugs/flapping-links-stop-writes.md), or that alone stalls, is forwarded. It then carries no data that renews a stall's verdict, so an MTU black hole should return every 4 s. That is a prediction, not a measurement.
