# With entries of two failovers on one key, `reconcile apply` took its own write for a client's

**Found by** two independent testers (models), on failovers and on recorded histories.

**Symptom.** The second entry was refused with `key "order/1" has changed since the fork`, which left the older value.

**Cause.** A receipt's key contained the fork, so an entry did not see the receipts of another fork's entries.

**Fix.** A key has one receipt, which stores the version of the last write by a client. Each entry compares that with its own fork. Merely sharing the old receipts
would have hidden a client's write between the forks.

**Cost.** One more row is read per key, because the old receipts still count. Before deployment version 3 they are also written, for a rollback.

**Tests.** `reconcile`: `TestOnlyWritesOfClientsConflictAcrossForks`, `TestReceiptsOfDeploymentVersion2AreRead`.
