# `restore --dry-run` reported a damaged continuous backup as verified

**Found by** an independent tester (a model), on the change feed and backups.

**Symptom.** Exit code 0, with a damaged file in an older base and a missing segment.

**Cause.** It read only the newest base and its log.

**Fix.** Without `--to`, it also reads every older base and the log since the oldest. A base that the running backup prunes meanwhile is no error.

**Cost.** It takes as long as reading the whole backup. `--to` limits it to one state.

**Tests.** `backup`: `TestVerifyReadsOlderBasesAndSegments`.
