# A backup of a freshly detached site lacked most reconciliation entries

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** `backup` succeeded without a warning, and had 6 to 21% of 300,000 confirmed rows that were in outage logs.

**Cause.** Lost batches are merged in the background, and the snapshot did not wait for that.

**Fix.** `backup`, and each base of a continuous one, first waits for the merge as the `reconcile` commands do. For `--standby`, it waits until the standby has the entries.
If the merge stalls, a single backup is still written, because the rows may be in danger, and the command fails. A continuous one goes on, because its segments get the rest.

**Second attempt.** An independent tester (a model), on the order of entries, restarted a primary node while `backup --standby` waited. The failed status counted as no batches, and the backup had 0 to 3 of 20 entries.
The wait now continues on another node and keeps the last count. A standby's backup also waits for shards that have not reported, and warns if the primary does not answer.

**Cost.** A backup starts later: by the merge, or by 15 s and with a warning while shards that may hold lost commits do not report.

**Test.** The scenarios `backup-omits-unmerged-entries` and `standby-backup-forgets-merge`. No test covers the wait of a continuous backup.
