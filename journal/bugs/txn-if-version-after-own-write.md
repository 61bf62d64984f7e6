# In `txn`, `if-version KEY 0` held for an existing key that the script had written

**Found by** an independent tester (a model), on clients.

**Symptom.** `txn 'put invoice open' 'if-version invoice 0'` overwrote an existing row.

**Cause.** A read of the transaction's own write has version zero, which also means an absent key.

**Fix.** The parser refuses `if-version` after a write of its key.

**Cost.** Such a script must put the condition first.

**Tests.** The scenario `txn-if-version-after-own-write`.
