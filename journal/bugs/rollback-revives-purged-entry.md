# A rollback of the primary's disks brought the keys and values of purged entries back

**Found by** an independent tester (a model), on the fixes to backups, snapshots and requests.

**Symptom.** `reconcile export` printed a purged value again. This was a regression from merging the log's lost rows again.

**Cause.** The merge replayed the writes of the log, but not a purge's deletions.

**Fix.** It replays those too, if the entry is settled. A purge after a lost apply is dropped, because that entry is pending again.

**Cost.** None.

**Tests.** Scenario `rollback-revives-purged-entry`.
