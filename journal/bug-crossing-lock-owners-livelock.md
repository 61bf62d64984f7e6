# Lock owners that write each other's rows on two shards refuse each other until they time out.

- **Found by** an independent tester (a model), on locks and admission. 13 to 16 of 24 transfers between two accounts failed after 30 s.
- **Cause:** a regression of [the rule that a commit yields to an older owner](bug-lock-owner-adds-starve-writer.md). A lock's priority precedes the wait in the queue, and a commit's follows it.
  A shard on which the commit has no lock knows only the later one, so each of two owners counts as younger than the other.
- **Status:** open.
- **Test:** the scenario `crossing-lock-owners-livelock`, an expected failure.
