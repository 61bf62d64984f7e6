# A refill installed rows of different timestamps, which left the standby without a cut.

**Found by** an independent tester (a model), on failover. A standby node was rebooted under load, the primary failed during the refill, and `promote --force` answered `no complete cut`.

**Cause.** A round of refills began while the node was down, so the primary never pinned its timestamp for that node's shards. They fetched a later checkpoint, and the control leader
let all shards install without comparing timestamps. The same followed a restart of the primary, a new replica there (found by a second tester, on the operator's tools), and a restart of a standby node, whose first acknowledgment released the pin.

**Fix.** Each shard reports the timestamp of the rows that it is getting. Diffs are installed only if each has exactly the round's, and later rows start a new round.
No round begins while a shard has no leader. A pin stays until the shard has passed it, another round begins, or it expires.

Declining such a request on the primary was rejected: the standby needs the same comparison for a primary of an earlier release.

**Cost.** A new round repeats the transfers of all shards. `ShardReport` has a new field.

**Tests.** `TestRefillWithLaterRowsStartsNewRound`, `TestRoundOfRefillsWaitsForLeadersOfAllShards` and `TestPinOfRoundOutlastsRestartOfStandbyNode`.
