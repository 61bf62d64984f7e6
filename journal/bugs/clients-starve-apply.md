# Clients that wrote its keys starved the apply of a large entry

**Found by** an independent tester (a model), on the fixes to reconciliation.

**Symptom.** An entry with 5,000 `Add`s failed five applies in a row beside one client that added to random keys. This was a regression.

**Cause.** Each unchanged key was conditional on its version, so that its receipt could state the last write by a client. Every plan met the first write to another key.

**Fix.** After one failed condition, the plan keeps only the conditions whose failure would refuse the entry, and its receipts say that the client version is unknown.
After the commit, the snapshot just below it supplies the exact versions, and a second transaction amends the receipts. The same holds for `Put`s with `--overwrite`.

**Rejected.** Comparing integers, as deployment version 2 does, misses a racing write of the same value.

**Cost.** An apply that meets no client makes the same calls as before. One that does reads its keys again and commits once more. If that step fails,
the keys count as changed, and later entries that replace them need `--overwrite`.

**Test.** `reconcile`: `TestClientsCannotStarveApplyOfManyKeys`.
