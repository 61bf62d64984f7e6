# `undo --prefix` reverted parts of transactions without a word

**Found by** a reviewer (a model), who used the product as an operator would.

**Symptom.** After an undo of `shipment/`, a hand-written index listed a booked shipment as cancelled.

**Fix.** Before it writes, the command lists the transactions with keys inside and outside the prefix, and stops unless it has `--allow-partial-transactions`.
The log has timestamps but no transaction IDs, and concurrent transactions share timestamps. So the log names candidates, and the change feed decides. If the feed has expired, all candidates count.
IDs in the log were rejected: they would add 16 bytes to each record, and be absent from existing backups.

**Cost.** An undo with a prefix reads the window's log once for all keys.

**Tests.** `continuous`: `TestUndoOfPartialTransactionsNeedsPermission`, with a mutant.
