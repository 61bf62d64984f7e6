# Lock owners that write each other's rows on two shards refuse each other until they time out.

- **Found by** an independent tester (a model), on locks and admission. 13 to 16 of 24 transfers between two accounts failed after 30 s.
- **Cause:** a regression of [the rule that a commit yields to an older owner](lock-owner-adds-starve-writer.md). A lock's priority precedes the wait in the queue, and a commit's follows it.
  A shard on which the commit has no lock knows only the later one, so each of two owners counts as younger than the other.
- **Fix:** the leader remembers for 10 to 20 s the commit priority that goes with a lock priority. The locks of a retry meet other owners' commits with it, so both shards compare the same two values.
  A commit without `priority` is younger in each attempt. The gateway marks it with `Prepare.has_default_priority`, and [tokens order two such owners](default-priority-starves-lock-owner.md).
- **Rejected on paper:** sending the lock priority with the commit, which would not help released clients. Using the time of the grant, which lets every refused `Add` pass a slow owner's retry.
- **Cost:** two first attempts can still refuse each other. On a loaded machine the scenario took 48 to 61 attempts and 9 to 10 s, or 74 and 13 s with starts 40 ms apart. The tester measured 42 and about 7 s on 148423d.
  80 such transfers of 100 ms, 40 ms apart, took 17 s, and 8 s on 148423d.
- **Tests:** the scenario `crossing-lock-owners-livelock`, `TestRetriedOwnerMeetsOtherOwnersWithPriorityOfItsCommit` and `TestTokensOrderOwnersWithoutPriority`.
