# A resumed `import` reverted later writes

**Found by** a reviewer (a model), who used the product as an operator would.

**Symptom.** A row was changed and another deleted after an interruption. The repeated command restored both, with exit code 0. A resumed `delete --prefix` likewise deleted rows that had been written since.

**Cause.** The [fix of an earlier bug](import-resume-skips-deleted-rows.md) wrote a loaded batch again if any of its rows differed.

**Fix.** An import skips what its cursors cover. It reads each further batch, omits the rows with a version after the interruption, and requires the others' versions.
Comparing with the job's start was rejected: an input may repeat a key, whose last line must overwrite the job's own write. So the cursor stores the timestamps of each interruption, and a run remembers its own commits.
A deletion writes no rows, so it compares with the job's start. A restore replays `Add`s and cannot omit single rows, so it refuses to resume if the change feed has a client's commit since its last one.

**Limits.** A delete leaves no version, so a row that the import had not loaded yet is loaded. A write during an earlier run is concurrent with the import, and can be overwritten.

**Tests.** `bulk`: `TestResumedLoaderKeepsLaterWritesAndOverwritesItsOwn` and `TestResumedDeletionKeepsLaterWrites`, with mutants. `backup`: `TestRestoreDoesNotResumeOverLaterWrites`, with a mutant. `acceptance`: `TestResumedImportKeepsLaterWrites`.
