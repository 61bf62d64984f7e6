# Two continuous backups shared a location after a long pause, and deleted each other's bases

**Found by** an independent tester (a model), on the change feed and backups.

**Symptom.** Both kept running, and the covered period shrank to under a second.

**Cause.** The only fencing was the collision on the next segment's name, which the retention frees.

**Fix.** The paused writer [finds its previous segment gone](late-mount-destroys-backup.md), and exits.

**Cost.** Three small reads per segment.

**Tests.** `changelog`: `TestPausedWriterDoesNotContinueAtAnExpiredNumber`.
