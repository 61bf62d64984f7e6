# `apply --all` applied a transaction that its client had repeated under other keys

**Found by** an earlier review (a model), as a documented limit. An independent tester (a model) reproduced it.

**Symptom.** A client charged an order again under a new key, on the condition that the lost row was absent. The order then had two charges.

**Cause.** An absent key counted as proof that nothing had happened, but a read leaves no trace.

**Fix.** `--all` skips entries that create rows, also with `--overwrite`. `--include-inserts` lifts only that rule.

**Remainder.** `--all` still applies an update of untouched rows whose client has since repeated it elsewhere.

- A blind repeat that writes only other keys is indistinguishable from a new transaction, because two independent transactions can send the same requests (`blind-repeat-applied-twice`).
- A repeat with a condition or a validated read on the lost transaction's row can be recognized, as another independent tester (a model) has shown. That row's shard sees the read, and could mark the key
  while it records deletions. This is not implemented (`conditional-repeat-applied-twice`). A mark that is written like a tombstone takes a write lock, so all readers of a shared key would conflict for as long as an entry is pending. It needs a write without that lock.

**Cost.** Inserts need a review or the flag, even those with an idempotency key.

**Test.** `reconcile`: `TestEntryThatCreatesRowNeedsConsent`. The simulator's `checkInsertsAreSkipped`.
