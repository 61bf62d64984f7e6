# `restore` loaded lost commits without `--include-lost-commits`

**Found by** an independent tester (a model), on backups.

**Symptom.** A restore that had started before the backup recorded a loss finished without the flag. `--dry-run` accepted such a state, and `--list` did not mark it. After a missing segment, the loss was not recorded for earlier chains.

**Cause.** Only a new restore checked `lost_chains`. The search for lost chains ended at a missing or damaged segment. It did not start if all segments of the newest base were damaged, and the earlier records were then dropped.

**Fix.** Every run of `restore` checks the record, and `--list` prints it. The search starts at the last readable segment of the whole log, and continues past missing and damaged ones. It now runs after the new chain has its first position, because a promotion between the two steps was never recorded. That race was found by reading, and has no test.

**Cost.** `--dry-run` of such a state needs the flag too.

**Tests.** The scenario `restore-loads-known-lost-commits`. `continuous`: `TestLostCommitsAreRecordedDespiteDamagedSegments`.
