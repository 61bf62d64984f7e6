# `export` wrote the rows of a job that had started at deployment version 1, and `import` refused the file

**Found by** an independent tester (a model), on the fixes to jobs, transactions and timelines.

**Symptom.** `import` stopped at line 1, at a reserved prefix. No release had this bug.

**Cause.** Such jobs [keep their rows among the users' keys](job-blocked-by-rollback.md), and `import` now [refuses that prefix](rows-taken-for-jobs.md).

**Fix.** `export` omits the keys that have the form of a job's. Other keys under the prefix are still exported, so none is dropped silently.

**Cost.** None. A backup still has those rows, so the restored deployment lists the job, which can be resumed or discarded.

**Tests.** Scenario `export-has-job-rows`.
