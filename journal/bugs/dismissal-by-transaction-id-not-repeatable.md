# A dismissal by transaction IDs could not be repeated

**Found by** an independent tester (a model), on reconciliation.

**Symptom.** After an entry with an unknown outcome was dismissed, any list with its transaction ID failed with "at least 2 entries".

**Cause.** The listing returned the request's mark as a purged entry. The mark that a join leaves behind had the same effect.

**Fix.** The listing omits the marks of requests. A transaction ID selects all entries of one request, and is ambiguous only between requests.

**Test.** `reconcile`: `TestTransactionIDOfSettledUndecidedEntryStaysValid`.
