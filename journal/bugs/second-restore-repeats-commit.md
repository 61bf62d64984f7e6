# A second restore from one copy does not expire the transaction IDs from between the restores

**Found by** an independent tester (a model), on the fix for repeated commits after a restore.

**Symptom.** A repeated `Add` committed again, and `Resolve` denied an acknowledged commit.

**Cause.** `expireIDsBeforeRestore` skips a constant number of epochs from those of the copy, so both restores continue at about the same epoch.

**Fix.** Each restore starts a [random timeline](../continuations.md). Without the standby, both restores start from the same state, so no rule that uses only that state can order them. A skip that grows with the wall clock would need the copy's age and a correct clock, and must stay within the epoch stripe. It was not built.

**One restore suffices** if the copy is over 63 control elections old, because each leader reserves 2^24 epochs. An independent tester (a model), on recorded histories, showed that on processes with 68 restarts.

**Tests.** The scenario `second-restore-repeats-commit`, and `TestWaiverOfOldCopyExpiresEarlierIDs` in `failover`.
