# An entry that was dismissed under a lifted limit was applied after a failover

**Found by** an earlier review (a model), as a documented limit. An independent tester (a model) reproduced it.

**Symptom.** `dismiss` succeeded without the standby. After a failover, the ID with `--overwrite` applied the entry. If the standby was being refilled, both forks were equal, and even `apply --all` did.

**Cause.** The wait for the standby ended at once under a lifted limit. The [guard for older entries](lifted-limit-loses-dismissal.md) compares forks, and can be overridden.

**Fix.** `dismiss` and `purge` first wait until the standby has confirmed a fresh timestamp, and write nothing otherwise. They wait again afterwards. Only a deployment without a second site is exempt. The guard stays for dismissals that have failed in between, and for those of earlier releases.

**Cost.** No dismissal or purge from a failover until a standby has caught up. One more round trip to the standby per request.

**Test.** `reconcile`: `TestDismissalAndPurgeWriteNothingWithoutStandby`. Scenario `lifted-limit-loses-dismissal`.
