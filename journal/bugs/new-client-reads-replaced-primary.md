# A new client that reached both sites read stale values from a replaced primary

**Found by** an independent tester (a model), on failover.

**Symptom.** After a promotion with the link cut, 13 of 30 runs of `plimsoll get` returned a value that had been overwritten 12 s earlier.

**Cause.** `client.Open` returned after the first answer, and the routing table used that node at once.

**Fix.** The routing table is empty until [most nodes](isolated-node-ends-discovery.md) of every listed site have answered, every node has answered or failed, or 2 s have passed. A node that knows no shard leader does not count, because it may have missed its site's promotion.
The wait is in the routing table and not only in `Open`, so an `Open` with a shorter deadline still succeeds.

**Cost.** A new client's first request waits for a connection to the other site, and for 2 s if that site's addresses drop packets. A client that cannot reach the new primary still reads from the old one.

**Tests.** `client`: `TestNewClientDoesNotUseAReplacedPrimaryThatAnswersFirst`.
