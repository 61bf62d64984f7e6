# After disks were reverted in place, the confirmed feed delivered a part of a transaction

**Found by** an independent tester (a model), on histories.

**How it showed.** Three of four nodes were reverted to before a transaction that the standby had confirmed. Before the sites met, a feed through the fourth node delivered 17 of its 20 mutations.

**Cause.** That node remembered the confirmed cut. A reverted shard resolved those timestamps a second time, and answered that they had no commits. Only a detected restore made it refuse.

**Fix.** Until its process is checked, a replica answers a confirmed feed only up to what it had applied at its start, which both histories have. The gateway asks another replica for the rest, or waits.
Refusing everything would have stopped a feed that is catching up after any restart during a link outage.

**Cost.** If most replicas of a shard restart during a link outage, and were behind the confirmed cut, feeds wait for the link. Unconfirmed feeds, and all feeds under a lifted limit, are unchanged.

**Test.** `feed-splits-transaction-after-rollback`
