# A dismissed and purged transaction got a second, pending entry

**Found by** an independent tester (a model), on reconciliation.

**Symptom.** `rejoin --lost` exported an undecided prepare of a transaction whose decided part had been purged.

**Cause.** The join ignored purged entries, and a decided entry leaves no mark for its request.

**Fix.** A purged entry without such a mark was decided. Its undecided parts are now purged by the join.

**Test.** `reconcile`: `TestUndecidedPartOfPurgedEntryIsPurged`.
