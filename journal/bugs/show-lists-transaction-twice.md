# `reconcile show` returned one transaction as two incomplete entries

**Found by** an independent tester (a model), on reconciliation.

**Symptom.** After a detachment, a decided part and an undecided prepare had separate entries until someone listed the log.

**Cause.** Only `Summarize` joined them.

**Fix.** A lookup that finds an undecided entry, or one with missing shards, runs that join and searches again.

**Cost.** Such a lookup reads the whole log up to three more times.

**Test.** `reconcile`: `TestFindJoinsThePartsOfItsTransaction`.
