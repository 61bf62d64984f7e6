# `restore` and `--dry-run` accepted a log segment of another backup, and commits were silently missing

**Found by** an independent tester (a model), on the change feed and backups.

**Symptom.** Both exited with 0, and 37 of 40 rows were restored.

**Cause.** Only a segment's sequence number was checked.

**Fix.** Each segment has the digest of its predecessor's header, and each base that of the segment before it. Every scan checks them before it passes on a record. Segments of 148423d have none, so only their deployment, chain and timestamps are compared.

**Cost.** Two added fields, which 148423d ignores. The manifest's checksum omits its field, or that release would call the base damaged.

**Tests.** `backup`: `TestFilesOfAnotherBackupAreRefused`, `TestFrozenBackupWithoutDigestsRestoresAndContinues`.
