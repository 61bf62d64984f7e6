# A node that was cut off for one TTL ended a live client's snapshot

**Found by** an independent tester (a model), on clients.

**Symptom.** After 70 s without one standby node, reads failed with `ErrSnapshotExpired` for good.

**Cause.** The node had its shards' only replica, and expired the pin although no renewal could reach it.

**Fix.** A node that lacks a majority of the control group, or has withdrawn, keeps its pins until one TTL after its return. The time for which a worker was stalled does not count either.

**Cost.** Such a node keeps a dead client's snapshot longer. It still gives snapshots up when its disk runs low.

**Tests.** `shard`: `TestPinDoesNotExpireWhileRenewalsCannotArrive`.
