# `undo` accepted a window that ended at a lost commit

**Found by** an independent tester (a model), on backups.

**Symptom.** A forced promotion lost the second commit of a mistake, before the backup had logged it. `undo --to timestamp:N` of that commit succeeded, and `reconcile apply --all` then wrote it.

**Cause.** Only lost commits in the log were checked, and only `--from` had to name a logged commit just above a fork.

**Fix.** `--to` is checked like `--from`. A window of times may still span a failover: it reverts every commit that the deployment has, and the manual now says that the lost ones must be dismissed.

**Tests.** Scenario `undo-accepts-unlogged-lost-commits`.
