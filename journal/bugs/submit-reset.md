# `OneShot.Reset` in a `Submit` handler corrupted the read set, so acknowledged updates were lost.

- **Found by** an independent tester (a model), on clients: 200 acknowledged allocations of an invoice number left 25 invoices.
- **Cause:** the read key was stored in the arena of the `OneShot` that `Build` receives. After `Reset`, the next `Put` overwrote it, and the commit validated a key that nobody had read.
- **Fix:** read keys have their own arena.
- **Cost:** one more recycled block per transaction in flight.
- **Test:** `TestResetInBuildKeepsReadSet` in `client`.
