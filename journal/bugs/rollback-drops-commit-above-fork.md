# A rollback after an unfinished fork export dropped a lost commit

**Found by** a model, from reading the code.

**Symptom.** A restored primary had merged commits into its tables, forked below them to rejoin, and rolled back further before its export had ended. A commit above the fork that it had inherited from the restored disks got no entry.

**Cause.** The rollback lists inherited commits as shared, which holds only up to the fork. In the delta, the fork has removed the later ones by then. The export from the archive and the log applied the list to all commits.

**Fix.** `PassedFork` keeps the timestamp of the earlier fork, and exports every commit above it.

**Cost.** None.

**Test.** `TestRollbackKeepsExportOfInheritedCommitAboveFork`. The bug was not reproduced on processes.
