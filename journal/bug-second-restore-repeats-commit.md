# A second restore from one copy does not expire the transaction IDs from between the restores

**Open. Found by** an independent tester (a model), on the fix for repeated commits after a restore.

**Symptom.** A repeated `Add` committed again, and `Resolve` denied an acknowledged commit.

**Cause.** `expireIDsBeforeRestore` skips a constant number of epochs from those of the copy, so both restores continue at about the same epoch.

**Why it is open.** Without the standby, both restores start from the same state, so no rule that uses only that state can order them. A skip that grows with the wall clock would need the copy's age and a correct clock, and must stay within the epoch stripe. It was not built.

**Test.** The scenario `second-restore-repeats-commit`, an expected failure.
