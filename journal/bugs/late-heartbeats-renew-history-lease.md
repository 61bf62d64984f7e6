# Late heartbeats and reports renewed the history lease without a bound

**Found by** a model, by reading. An independent tester (a model) reproduced the case of five replicas on processes: feeds delivered a lost commit 40 s later.

**Cause.** A live leader extended a follower's lease, and a leader accepted reports of any age. Messages from before the rollback of a majority could therefore renew it afterwards.
With five replicas, a spared leader could renew a spared follower's lease too.

**Fix.** No lease is renewed, and a poll starts over, while most voters are dead or have a heartbeat round trip of 1 s. The agents measure that, so long queues of the workers do not count.

**Rejected.** Renewing only by polls. Every replica would query every voter twice a second, and each query interrupts the receiver's fast path for appends.

**Cost.** A shard whose majority has such round trips serves nothing. Earlier runs with 1,200 ms showed that it did not before either.

**Tests.** The scenario `spared-pair-feeds-lost-commit`. `recovery`: `TestHistoryLeaseNeedsTimelyMajority`.
