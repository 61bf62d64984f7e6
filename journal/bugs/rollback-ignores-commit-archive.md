# A rollback exported rows although the commit archive had the whole transactions

**Found by** a model, from reading the code.

**Symptom.** A restored primary with a lifted lag limit merged commits into its tables, and then rolled back to the standby's history. Only the last write of each key was exported, as an incomplete entry.

**Cause.** Only a fork recorded the `PassedFork` that opens the archive and the log. A rollback record did not.

**Fix.** A rollback records one too, and its lists of shared commits filter the archived commits as they do those of the delta.

**What remains.** A second rollback before the refill, and histories without a common timestamp, still export rows.

**Test.** `TestRollbackExportsArchivedCommitsWhole`. The bug was not reproduced on processes.
