# After `node recover --allow-partial-transactions`, a commit that is live also has a pending entry

**Found by** an independent tester (a model), on `node recover` and lost history.

**How it showed.** The survivor had a commit above its resolved timestamp, and both sites had checkpointed since. After the recovery the commit was in the data, and the reconciliation log had an incomplete entry with the same write.

**Cause.** `State.applyRollback` drops the survivor's inherited commits only from the standby's delta. If the standby's tables are past the common timestamp, it exports every row above it.

**Fix.** The collector reads each row of a diverged base from the primary, and makes no entry if the version and the value are equal.

**Rejected designs.** The standby cannot match a row to the hashes of the inherited commits: a row has no transaction ID, and outcomes are kept for 30 s.
Matching timestamps alone could drop a lost row, because commits can share one.

**What remains.** A deletion, or a row that a client overwrites before the merge, still gets an incomplete entry although its commit was kept. The expected failure is `live-deletion-exported-as-row`. At 46411d89 it passed three times in a row, although no fix had been aimed at it. The reason is unknown, so the bug counts as open.

**Cost.** One read per exported row of a diverged base.

**Tests.** `live-commit-exported-as-row` and `TestDivergedRowGetsNoEntryOnlyIfThePrimaryHasItsVersionAndValue`.
