# After a failover during `restore`, `reconcile apply --all` applied the restore's `Add`s a second time

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** The operator repeated the restore, rejoined the old primary and applied all entries. Balances of -500 and 500 became -1000 and 1000.

**Cause.** A job's cursor makes each step take effect once, but an entry omits that system row. What remained were `Add`s to present keys, which never conflict.

**Fix.** An entry that wrote a job's progress has `from_job`. If it has an `Add`, it is applied only by its ID with `--overwrite`. A repeated `Put` already shows as a conflict.
Leaving such transactions out of the log would hide the loss of a job that had finished while the lag limit was lifted.

**Cost.** The operator has to dismiss those entries.

**Tests.** `reconcile`: `TestAddsOfJobAreAppliedOnlyWithOverwrite`. Scenario `lost-restore-adds-applied-twice`.
