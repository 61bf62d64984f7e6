# A lost commit whose caller-chosen ID started with "reconc" after its epoch got no entry

**Found by** a developer (a model) while working on [reused IDs](../reused-ids.md), and shown on processes by an independent tester (a model), on failovers.

**Symptom.** The commit was acknowledged and lost, and the reconciliation log was empty.

**Cause.** The collector recognizes the log's own transactions by those 48 bits, and the gateway accepted them from anyone.

**Fix.** The gateway refuses such an ID from external callers with `INVALID_ARGUMENT`.

**Cost.** One random ID in 2^48 is refused.

**Test.** `gateway`: `TestCommitWithReservedIDIsRefused`.
