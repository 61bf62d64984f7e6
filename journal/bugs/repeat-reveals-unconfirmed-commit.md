# A repeated request learned of a durable commit that a failover then lost

**Found by** an independent tester (a model), from the code, and shown on processes.

**Symptom.** With the link cut, a write to a durable prefix timed out. Its repeat failed at once in a way that proves the first attempt, and a promotion with a bounded window then lost that attempt (D1).

| Repeat | Cause | Fix |
|---|---|---|
| Its idempotency key is outside the prefix, on another shard | The gateway reports a failed condition without the other votes, and that shard's vote named no durable prefix. One of six repeats failed early; in the others the durable shard voted first. | Every no vote names all durable prefixes, and the gateway compares them with the request. |
| It overwrites a row that is durable and immutable | Only `CONDITION_FAILED` waited. | The error for an immutable row waits too. |
| It is a `txn` command with that idempotency key | The command checks conditions by reads, and stopped before it had touched the prefix. | After a failed condition, it runs again and first reads the rows that it would write. |

**Tests.** `TestVoteNamesDurablePrefixesUnlessRequestHasNone` and `TestImmutableRowErrorWaitsForStandby`, each with a mutant, and `TestRepeatWithKeyOutsideDurablePrefixWaitsForStandby`.
