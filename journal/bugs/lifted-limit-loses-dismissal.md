# With the lag limit lifted, a failover lost a dismissal, and `apply --all` applied the entry before the rejoin

**Found by** an independent tester (a model), on the fixes to reconciliation.

**Symptom.** Both commands succeeded, and the log showed no trace of the dismissal afterwards.

**Cause.** A dismissal cannot wait for a suspended standby, and the new primary applied entries although it lacked the old one's last commits.

**Fix.** Until the old primary's lost batches are merged, or that site is replaced or detached, an entry of a fork below the latest one is refused.
Its ID with `--overwrite` overrides that, because the site may never return.

**Rejected.** Refusing dismissals while the limit is lifted would forbid them after every failover, until the rejoin.

**Cost.** After a forced failover, `apply --all` skips older and restored entries until the rejoin. It also skips them while the limit is lifted and standby shards have not reported.
The entries of the latest failover are not affected.

**Test.** `reconcile`: `TestEntryOfEarlierForkNeedsOverwriteWhileDismissalsMayBeMissing`. Scenario `lifted-limit-loses-dismissal`.
