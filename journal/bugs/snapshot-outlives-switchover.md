# A snapshot stayed pinned after a switchover, and `Close` succeeded without releasing it

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** Unreadable snapshots kept their slots and disk space, until `OpenSnapshot` and `verify` failed.

**Cause.** Workers kept the pins below a fork, but gateways refuse every request for an earlier timeline's snapshot, including its release.

**Fix.** A worker removes a pin as soon as its timeline has a successor.

**Cost.** None.

**Tests.** `shard`: `TestNewTimelineEndsEarlierSnapshots`.
