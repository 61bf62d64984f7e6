# A switchover to a site with fast clocks expired rows early

**Found by** an independent tester (a model), on expiry.

**Symptom.** The standby's clocks were 8 hours ahead, as with hardware clocks in local time. Seconds after a switchover, rows with a TTL of an hour were gone, both by age and by a JSON time.
A step of all clocks just before the sampler's node died had the same effect.

**Cause.** Each new sampler took the difference of the wall clocks since the last sample for an outage, even if its own process had run all the time.

**Fix.** Each node continues the primary's wall time with its monotonic clock, from the samples that it reads or, in the standby, from the time of the cut.
If the site's clocks are over 6 s ahead of that, the gap ends at the continued time. A late observation can only delay expiry.

Counting no gap across sites would have been simpler, but each failover would then delay all TTLs and need `policy confirm-clock`.

**Limit.** A process that has not seen the primary's time change has only the wall clocks.

**Tests.** Scenario `fast-standby-clocks-expire-rows`, `TestFastClocksOfOtherSiteEndNoPeriod` and `TestStepOfAllClocksAtLeaderChangeEndsNoPeriod`.
