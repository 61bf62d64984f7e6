# An earlier entry overwrote a later one that the previous release had applied

**Found by** an independent tester (a model), on the fixes to reconciliation.

**Symptom.** After an upgrade, `apply --all` set 5 of 12 orders back from `shipped` to `accepted`.

**Cause.** The receipts of deployment version 2 have no position, and the scan looked only for earlier pending entries.

**Fix.** If an applied entry follows a pending one on the same key, its position is written to its receipts before anything is applied. The applying transaction
then refuses the earlier entry. This also covers applied entries from a backup, which has no receipts.

**Remaining.** A purged entry has no keys, so its position cannot be recovered.

**Cost.** One more scan of the log per command, if any applied entry follows a pending one.

**Test.** `reconcile`: `TestEntryIsRefusedBehindOneThatWasAppliedWithoutReceipt`.
