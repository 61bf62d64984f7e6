# `apply --all` applied a transaction that its client had repeated under other keys

**Found by** an earlier review (a model), as a documented limit. An independent tester (a model) reproduced it.

**Symptom.** A client charged an order again under a new key, on the condition that the lost row was absent. The order then had two charges.

**Cause.** An absent key counted as proof that nothing had happened, but a read leaves no trace.

**Fix.** `--all` skips entries that create rows, also with `--overwrite`. `--include-inserts` lifts only that rule.

**Remainder.** A repeat that writes only other keys is indistinguishable from a new transaction: the store has only both lists of writes, and two independent transactions can have the same ones. So `--all` still applies an update of untouched rows whose client has since repeated it elsewhere.

**Cost.** Inserts need a review or the flag, even those with an idempotency key.

**Test.** `reconcile`: `TestEntryThatCreatesRowNeedsConsent`. The simulator's `checkInsertsAreSkipped`.
