# A transaction that locked many rows with slow queued writers starved, although it was the oldest.

- **Found by** the author (a model), in [overload measurements](../hot-rows.md). A scenario with 32 rows, each held for 1 s by four writers in turn, did not commit in 35 s.
- **Cause:** while the transaction waited for one owner, its other locks expired. It waited for the keys of one shard one after another, which exceeded a request's 3 s.
  Younger owners whose locks had expired also [overwrote its rows](lock-owner-adds-starve-writer.md).
- **Fix:** it becomes the successor of all its keys at once. A successor's locks do not expire, and its gateway renews those on other shards every 100 ms. A successor that has waited for over 2 s takes the locks at its deadline.
  A hold time counts from the latest request. Only older owners wait while they hold locks, so there is still no cycle.
- **Cost:** the rows of a waiting transaction stay idle for up to one request, also if its client has died meanwhile. One field in `Lock`, which an earlier release answers as a request without keys.
- **Tests:** the scenario `multi-row-locks-starve`, `starvation_test.go` in `internal/shard`, and `TestGetRenewsGrantedLocksOnlyWhileItWaitsForOthers`.
