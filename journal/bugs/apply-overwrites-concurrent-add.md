# `apply --all` overwrote a client's `Add` that shared the timestamp of an earlier apply

**Found by** an independent tester (a model), on reconciliation.

**Symptom.** About one in 100 contended applies of an `Add` hid a concurrent one, and a later lost `Put` replaced the sum.

**Cause.** `Add`s can commit at one timestamp. A contended apply took the client's version from the snapshot below its own, and a row with the apply's version counted as unchanged.

**Fix.** A contended apply requires each unchanged key to which it adds to be present. That condition's lock excludes other `Add`s, and a client's write cannot fail it. An absent key has no such condition, so its receipt keeps an unknown client version.

**Rejected.** Comparing the sums misses `Add`s that cancel each other. Conditions on versions let [clients starve the apply](clients-starve-apply.md).

**Cost.** After a contended apply has created a key by an `Add`, later entries on that key count as changed.

**Test.** `reconcile`: `TestAddWithTimestampOfApplyIsNotOverwritten`.
