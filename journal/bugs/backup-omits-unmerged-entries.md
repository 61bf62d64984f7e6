# A backup of a freshly detached site lacked most reconciliation entries

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** `backup` succeeded without a warning, and had 6 to 21% of 300,000 confirmed rows that were in outage logs.

**Cause.** Lost batches are merged in the background, and the snapshot did not wait for that.

**Fix.** `backup`, and each base of a continuous one, first waits for the merge as the `reconcile` commands do. For `--standby`, it waits until the standby has the entries.
If the merge stalls, a single backup is still written, because the rows may be in danger, and the command fails. A continuous one goes on, because its segments get the rest.

**Cost.** A backup starts later: by the merge, or by 15 s and with a warning while shards that may hold lost commits do not report.

**Test.** The scenario `backup-omits-unmerged-entries`. No test covers the wait of a continuous backup.
