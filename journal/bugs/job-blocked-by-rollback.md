# A job that was interrupted before `upgrade finalize` could be neither resumed nor discarded after a rollback

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** Both failed with `permission denied`, because 4d6bfe6 refuses writes to the job's keys.

**Cause.** The key prefix was chosen by the nodes' binaries, which can still roll back.

**Fix.** The deployment version chooses it. A read precedes that choice, because a new deployment reports version 1 until it serves.

**Cost.** At deployment version 1, a running job's rows are among the users' keys.

**Tests.** Scenario `job-blocked-by-rollback`.
