# `restore` accepted a deployment with pending entries of its own

**Found by** an independent tester (a model), on backups.

**Symptom.** The log then had both deployments' entries, and `apply --all` wrote the target's lost transaction into the restored rows.

**Cause.** The check for an empty target scanned only the application's keys.

**Fix.** It also refuses a pending entry. Steps of jobs are exempt: `apply --all` refuses them, and a failover can lose an earlier attempt of the restore together with its definition.

**What remains.** A former primary of the target that rejoins after the restore still adds its entries.

**Test.** The scenario `restore-merges-reconciliation-logs`.
