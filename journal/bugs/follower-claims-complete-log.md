# Followers called the reconciliation log complete during a rejoin

**Found by** two independent testers (models), by checking client histories.

**Symptom.** For about 10 ms, a lookup returned neither a lost commit nor an `incomplete_reason`. In that interval, an apply also passed the guard for lost dismissals.

**Cause.** A node combined its own state, which showed the rejoin, with the leader's last status, which counted no unreported shard yet.

**Fix.** While deletions are recorded, a status from an earlier state version counts all shards as unreported. A lookup also fails if the timeline changes under it.

**Cost.** The log counts as incomplete for one tick after each change of the state.

**Test.** `control`: `TestFollowerCallsLogIncompleteUntilStatusMatchesItsState`.
