# After `node recover --allow-partial-transactions`, a commit that is live also has a pending entry

**Found by** an independent tester (a model), on `node recover` and lost history.

**How it showed.** The survivor had a commit above its resolved timestamp, and both sites had checkpointed since. After the recovery the commit was in the data, and the reconciliation log had an incomplete entry with the same write.

**Cause.** `State.applyRollback` drops the survivor's inherited commits only from the standby's delta. If the standby's tables are past the common timestamp, it exports every row above it.

**Status.** Open.

**Test.** `live-commit-exported-as-row`, an expected failure.
