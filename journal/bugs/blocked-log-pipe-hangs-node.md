# A node whose stderr was blocked looked healthy, and hung as soon as another node failed

**Found by** an independent tester (a model), on reports.

**Symptom.** No `put` succeeded for 20 s after one of three nodes was killed.

**Cause.** The event loops wrote their log records synchronously.

**Fix.** Records go through a queue of 4,096 records and 4 MiB. Those that do not fit are dropped, and a later record gives their count.

**Cost.** A process that is killed or panics can lose its last records. The audit log has its own synced files.

**Tests.** `logqueue`: `TestStalledReaderLosesOnlyCountedRecords`. Scenario `blocked-log-pipe-hangs-node`.
