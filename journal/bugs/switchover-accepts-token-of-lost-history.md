# After restored disks and a switchover, the feed accepted a token of the lost history

**Found by** a developer (a model), who looked for [the unchecked proof at a fork](undo-revives-row-lost-below-fork.md) elsewhere.

**Symptom.** The continuous backup continued its chain without a gap, and its latest state had a row that the rollback had lost.

**Cause.** A token above the fork of a switchover moved to the fork, and its proof was not checked.

**Fix.** The proof must hold at the fork.

**Cost.** A valid token above such a fork gets `HISTORY_DIVERGED` if a shard changed its leader between the two. That needs a position that the standby has not confirmed. In 1,000 seeds of `TestChangeFeeds` with 142 switchovers, no token was above the fork.

**Tests.** The scenario `switchover-accepts-token-of-lost-history`. `feed`: `TestTokenMustBelongToSitesHistory`, which had required that a wrong proof is accepted there.
