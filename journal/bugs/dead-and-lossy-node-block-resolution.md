# Beside a dead node, a node that received no large packets kept the leaderships of healthy shards

**Found by** an independent tester (a model), on histories under faults.

**Symptom.** With node 3 of six dead and an MTU black hole before node 5, commits stayed in doubt for 15 to 34 s.

**Cause.** Nobody excludes a node that any majority needs, and nothing else moved its other leaderships.

**Fix.** Heartbeats report data stalls. A node with stalled links to two live peers drains. Draining alone still took 14 to 21 s, because a handover needs the stalled connection. So its followers also depose it, in each group that has a majority without it. The longest resolution took 1.4 s.

**Cost.** A heartbeat field, which earlier releases ignore. A single stalled link to a needed node moves nothing, because it does not show which end is faulty.

**Tests.** The scenario `dead-and-lossy-node-block-resolution`, `TestNodeWithStalledLinksDrainsIfMajorityNeedsIt` in `control`, and `TestStalledLeaderIsDeposedUnlessMajorityNeedsIt` in `multiraft`.
