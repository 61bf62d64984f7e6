# `apply --all` applied a transaction that its client had repeated under other keys

**Found by** an earlier review (a model), as a documented limit. An independent tester (a model) reproduced it.

**Symptom.** A client charged an order again under a new key, on the condition that the lost row was absent. The order then had two charges.

**Cause.** An absent key counted as proof that nothing had happened, but a read leaves no trace.

**Fix.** `--all` skips entries that create rows, also with `--overwrite`. `--include-inserts` lifts only that rule.

**Remainder.** `--all` still applied an update of untouched rows whose client had since repeated it elsewhere. [Read marks](conditional-repeat-applied-twice.md) now show a repeat that reads or checks
one of those rows. [A blind repeat](blind-repeat-applied-twice.md) remains.

**Cost.** Inserts need a review or the flag, even those with an idempotency key.

**Test.** `reconcile`: `TestEntryThatCreatesRowNeedsConsent`. The simulator's `checkInsertsAreSkipped`.
