# One damaged segment made every earlier window impossible to undo

**Found by** an independent tester (a model), on backups.

**Symptom.** The last segment was truncated, and the backup started a new chain. `undo` of an earlier window failed, also with `--ignore-gaps`.

**Cause.** It took the segment after a chain's last readable one for the start of the next chain.

**Fix.** The next readable segment starts it, and the damaged ones belong to the gap. A damaged segment within a chain is still an error, because the backup has recorded no gap there.

**Tests.** Scenario `undo-fails-behind-damaged-segment`.
