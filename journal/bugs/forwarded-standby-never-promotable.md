# A standby node behind a forwarded link blocks promotions

**Found by** an independent tester (a model), on fixes to the links.

**Symptom.** Each primary node loses its link to a different node of a one-copy standby. Writes continue with little lag, but `switchover` and `promote --force` are refused while the primary runs, and `status` advises removing a healthy node.

**Cause.** By reading: a standby node counts only a direct reply of the primary's control leader as contact. Its shards therefore get outage logs, which end only when it has contact again.

**Open.** No fix has been tried. The scenario `forwarded-standby-never-promotable` is an expected failure.
