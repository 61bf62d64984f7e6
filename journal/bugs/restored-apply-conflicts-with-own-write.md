# `reconcile apply` took the write of a restored entry for a client's

**Found by** an independent tester (a model), on the fixes to reconciliation.

**Symptom.** After a restored entry had created a key, a later entry for it was refused as a conflict.

**Cause.** Tombstones do not reach back to a restored entry, so the receipt said that a client may have deleted the key at any time up to the apply.

**Fix.** A deletion without a tombstone precedes the lowest fork that records them, so the receipt has that bound.

**Cost.** None.

**Test.** `reconcile`: `TestWriteOfRestoredEntryIsAChangeOnlyWithoutTombstones`.
