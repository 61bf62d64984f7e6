# Several mutations of one key were checked as their sum, not in order.

- **Found by** two independent testers (models), on commits and on clients. On `MaxInt64`, adding 1 and then -1 committed. On -10, adding `MaxInt64` and then 5 failed. An `Add` to a non-integer committed if a `Delete` followed.
- **Cause:** the gateway merges a key's mutations, and dropped the checks of the earlier ones. What it could see to fail, it refused before any condition or read was checked. A shard also checked its `Add`s in key order.
- **Fix:** where the merged form is not enough, a prepare also has the original mutations as steps, which the leader evaluates in request order. The log still has one mutation per key.
  Merged `Add`s stay an `Add`, with bounds that keep concurrent ones from making an intermediate result overflow. If their sum does not fit into 64 bits, the leader writes the result as a `Put` under an exclusive lock.
- **Cost:** steps repeat the keys in the prepare. An `Add` that is then overwritten reads its row. An entry of the reconciliation log can show those bounds.
  Until deployment version 3, the gateway refuses as before what only steps can evaluate, because an older leader ignores them.
- **Tests:** `TestOneShotMatchesSequentialEvaluation` in `client`, and `TestCombinedOperandBoundsOnlyIntermediateExtremes` in `internal/gateway`.
  `TestCoalescedMutationsMatchSequentialApplication` had checked nothing, because nearly all of its requests were malformed and skipped. It now generates valid ones.
