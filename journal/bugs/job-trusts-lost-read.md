# A job succeeded after a failover had lost what it read

**Found by** two independent testers (models), on jobs and on backups.

**Symptom.** `delete --prefix` found a shard empty, or `undo` found a row at its old value, because an application had just written that. A failover lost the application's write, and the job exited with 0 and left the row.

**Cause.** `Finish` checked only the job's commits. A read that led to no write left no trace.

**Fix.** A job records its last read point on each timeline. Once the standby has confirmed its check, it requires that the history has kept each of them, and otherwise fails so that it can be resumed.

**Rejected.** Moving the cursor in the transaction of the scan would make the job conflict with every writer of the range.

**Cost.** A page that needs one round trip more for its final read point. A job that spans a forced failover now nearly always has to be run again.

**Tests.** `bulk`: `TestDeleteJobFailsIfAFailoverHasLostWhatItRead`. The scenario `undo-keeps-row-after-failover`.
