# After a restart, a rebuilt replica served an old snapshot from another history

**Status.** Fixed. **Found by** `TestLostHistory/rolled-back_majority`, seed 8033 at e778d412.

**Symptom.** An intact node's replica was rebuilt from a rolled-back majority. After a restart it answered for an open snapshot, without a commit that the snapshot had.
The failure model allows the loss of that commit, but the node knew that the snapshot had ended (H11).

**Cause.** The rebuild removed the pin from its own worker only. A starting worker reads the pins of all workers, because their number may have changed, and so got it back.

**Fix.** A worker records its last 256 pins that a rebuild or rollback has ended, and no worker restores those.

**Test.** `TestInvalidPinDoesNotReturnFromAnotherWorker`. The seed passes at e778d412 with this fix alone.
