# One node that kept running made nodes with restored disks serve half a transaction and acknowledge writes.

**Found by** an independent tester (a model), on recorded histories. With the link down, a scan mixed old and new values of one transaction, and the feed delivered 25 of its 32 mutations.

**Cause.** A restored node took the cut that a running node remembered for a check of its own disk.

**Fix.** The mark of a restored disk ends only when the standby has answered a challenge since the process started, when the node has caught up and every majority of its shards includes a trusted node,
or when the current state of an unfenced primary has the lag limit lifted. While some shard has most replicas on marked nodes, all nodes of the primary refuse clients. The marked replicas refuse reads, votes and feeds themselves, because another gateway may not know yet.

**Cost.** Without the link, a restored majority of one shard stops the whole primary until `standby suspend`, and a single restored node serves only once it has caught up. `Heartbeat` has a new field.

**Tests.** `TestRememberedCutDoesNotCheckRestoredMajority`, `TestRestoredMinorityServesWithoutStandby` and `TestLeaderOnUncheckedRestoredDiskRefusesRequestsOfOtherGateways`.
