# A cross-shard transaction with a stale read failed with `ErrConditionFailed`, which no serial order returns.

- **Found by** two independent testers (models), on commits and on clients. Of two overlapping payments of one invoice, the second was reported as declined although the invoice was paid.
  A repeated booking also named the account's bound instead of its failed `RequireAbsent`.
- **Cause:** a shard evaluates conditions and `Add`s on its latest rows, and validates only its own reads. The coordinator reported whichever refusal came first.
- **Fix:** rule C9. If another shard has reads, or an earlier condition or `Add`, the coordinator withholds the abort until all have voted. Any other refusal, a missing reason or a timeout makes the result a retry.
  Otherwise the first failure in request order is final. It is in the gateway, so it holds for gRPC and HTTP too.
- **Waiting is not enough.** After the abort, a write to a key that was read could get a lower timestamp than the commit that made the bound fail, and a snapshot between the two would contradict the failure.
  The abort therefore carries the refusal's timestamp, and later votes lie above it.
- **Rejected:** treating a failure on a row that has changed since the read point as a conflict. That needs no coordinator, but a busy account would never report its bound.
- **Limits:** the shards vote at different timestamps, so the votes could still name the wrong key. From deployment version 3, a [check at one timestamp](failure-shows-half-transaction.md) replaces the wait.
- **Cost:** such a failure takes as long as the slowest vote, and holds the other shards' locks until then. A commit with conditions or `Add`s keeps 16 bytes per element in its gateway. Two protobuf fields, which older binaries ignore.
- **Tests:** `refusal_test.go` in `internal/gateway` and `internal/shard`, and `TestOneShotMatchesSequentialEvaluation` in `client`.
