# A merge that had filled the disk kept its deleted output open, so the disk stayed full

**Found by** an independent tester (a model), on the fixes to the storage.

**Symptom.** After deletes with 30 MiB free, the disk had no space for 10 to 17 s in a row.

**Cause.** Pebble's syncing file does not close its descriptor if its last sync fails. The merge began because its output is estimated from the share of deleted rows, not of their bytes.

**Fix.** A table's file is closed in any case. The estimate is unchanged, so such a merge still starts and is abandoned; the opposite error has [its own entry](deleted-large-rows-free-no-space.md).

**Cost.** None.

**Tests.** Scenario `abandoned-merge-keeps-disk-full`.
