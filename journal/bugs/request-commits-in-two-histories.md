# A request committed in two histories, and had two entries

**Found by** the simulator: `TestLostHistory/rolled-back_majority` 110173 at 957f7159, and `TestChangeFeedsAfterLostHistory` 231120 at 6e4661bc.

**How it showed.** One request had two decided entries, or was live and had a complete entry. Nothing kept `reconcile apply` from repeating it.

**Cause.** A gateway was paused while a majority was reverted unnoticed. When it resumed, a new leader's announcement made it repeat prepares that were seconds past their timeout.
It also sent a late prepare after it had learned of the continuation, which shards did not check. The reverted majority lacked the first commit, and voted again.

**Fix.** A gateway sends no prepare after its timeout or after a continuation. `Summarize` and every apply also join the entries with one ID and fingerprint.
They keep the settled entry, or else the one that was merged first, because a concurrent apply may know only that one.

| Rejected option | Reason |
|---|---|
| Compare only entries of diverged batches | The standby's backlog and the old primary's fork can each export one copy, and neither is diverged. |
| A request mark for every settled entry | It doubles the permanent rows, and every reader keeps those marks in memory. |

**Cost.** One more scan of the log for each of those calls, and two from a million entries on. It was not measured.

**Queued requests.** A request that had waited at the paused gateway could still reach a shard before the gateway learned of the continuation. A prepare could also wait at the shard for its first epoch, and commit afterwards.
Shard tests showed both. A prepare now names its continuation, in 10 bytes. A shard ignores one that names another, because its own node may be the outdated one, and aborts one that was already waiting.

**Tests.** `TestPausedGatewayRepeatsNoExpiredPrepare`, `TestNoLatePrepareFollowsContinuation`, `TestShardIgnoresPrepareOfOtherContinuation`, `TestWaitingPrepareAbortsAfterContinuation` and `TestRequestThatCommittedInTwoHistoriesTakesEffectOnce`, each with a mutant.
