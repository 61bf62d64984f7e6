# A cross-shard commit's failed condition named a key that no serial order names.

- **Found by** an independent tester (a model), on histories. One client created and deleted a shipment and its invoice together. About 1% of the commits that required both
  reported the invoice as absent, and so the shipment as present. An `Update` that had read the shipment got the same error.
- **Cause:** the shards evaluate at different timestamps, and a no vote holds no lock. The [coordinator](failure-before-validation.md) took any other vote as proof that the earlier checks held at the failure.
- **Fix:** a failure is exact at its own timestamp. Unless it depends on no other shard, the gateway aborts at once, and has the shards with reads or earlier checks evaluate them at that timestamp (C9).
  That is a read: it raises the leader's maximum, waits for earlier votes and confirms the term. So it no longer matters that a refusal's timestamp is not replicated, or that a resolver has released the locks.
- **Rejected on paper:** a conflict whenever an earlier checked key has changed, which starves a request that adds to a hot counter before its failing bound. A `Get` from the gateway, which loads values of any size.
  A fresh timestamp for the check, by which a hot row that the transaction has read would have changed again.
- **Limits:** before deployment version 3 the coordinator still relies on the votes. A range counts as changed even if the write is above the failure, which costs a retry.
- **Cost:** such a failure takes one more round trip inside the site, and may wait for the replication of its own abort. It no longer holds locks until the slowest vote. One field each in `Read` and `ReadResult`.
- **Tests:** the scenario `failure-shows-half-transaction`, `TestFailedConditionShowsNoPartOfAnotherTransaction` in the simulator, which now checks the key of every failed condition,
  `failurecheck_test.go` in `internal/gateway` and `refusal_test.go` in `internal/shard`.
