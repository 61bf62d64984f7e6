# After `standby suspend --node` or `standby attach`, `rejoin` reported "has caught up" while the site was far behind

**Found by** an independent tester (a model), on the leads of other testers.

**Symptom.** `rejoin` succeeded after 5 s of a catch-up that took 31 s, and a standby read lacked a key from before the command.

**Cause.** The site took every limit state except `LIMIT_CATCHING_UP` for proof that it had caught up.

**Fix.** While the limit is lifted for any reason, the primary's heartbeat says whether the lag is still above that at which the limit could return. Waiting for the limit itself would never end during a suspension.

**Cost.** One flag in the heartbeat, which earlier binaries ignore.

**Tests.** Scenario `rejoin-reports-caught-up-early`.
