# A feed reported an expired history without having asked the other site

**Found by** the simulator, in `TestStandbyOutages`, after an unrelated change of the schedule.

**Symptom.** A feed on the standby ended with `HISTORY_EXPIRED` and named every node of the primary as unavailable, although they ran and had the whole log.

**Cause.** The shard's only local replica was unreachable for almost all of the timeout of 5 s, and then answered that a refill had replaced its log. Only that answer makes the other site a source, and the timeout ended just after it.

**Fix.** The timeout starts again at that answer.

**Tests.** `TestOtherSiteGetsAWholeTimeoutAfterALateExpiry`.
