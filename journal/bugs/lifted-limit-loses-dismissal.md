# With the lag limit lifted, a failover lost a dismissal, and `apply --all` applied the entry before the rejoin

**Found by** an independent tester (a model), on the fixes to reconciliation.

**Symptom.** Both commands succeeded, and the log showed no trace of the dismissal afterwards.

**Cause.** A dismissal cannot wait for a suspended standby, and the new primary applied entries although it lacked the old one's last commits.

**Fix.** Until the old primary's lost batches are merged, or that site is replaced or detached, an entry of a fork below the latest one is refused.
Its ID with `--overwrite` overrides that, because the site may never return.

**Rejected.** Refusing dismissals while the limit is lifted would forbid them after every failover, until the rejoin. It was [adopted later](unconfirmed-dismissal-applied.md).

**Cost.** After a forced failover, `apply --all` skips older and restored entries until the rejoin. It also skips them while standby shards have not reported.
The entries of the latest failover are not affected.

**Test.** `reconcile`: `TestEntryOfEarlierForkNeedsOverwriteWhileDismissalsMayBeMissing`. Scenario `lifted-limit-loses-dismissal`.

## Two gaps in that check

**Found by** another tester (a model), in 3 of 3 runs. The old primary had rejoined and the limit had returned, while its lost batches still crossed a slow link. Its control leader then died,
so a shard counted as unreported and not as unmerged, and `apply --all` applied 2 to 4 of 15 dismissed entries. The wrong guess was that a site which has caught up has also handed over its lost batches.
Unreported shards now count for as long as tombstones are recorded.

By reading, the check also ended at a switchover, which does not wait for the merge. It now uses the last fork that could lose commits.

**Tests.** `TestUnreportedShardMayHoldDismissalsUnderEnforcedLimit`, `TestSwitchoverDoesNotHideMissingDismissals`.
