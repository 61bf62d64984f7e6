# `restore --to timestamp:N` of a lost commit that was never logged loaded another history

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** Exit code 0, and a state without commit N.

**Cause.** N had to name a logged commit only if the timestamps of two periods overlapped.

**Fix.** That is required in every period after a gap.

**Cost.** Other points there need a time. A lost commit whose timestamp a later commit has too cannot be detected.

**Tests.** `backup`: `TestTimestampAfterAGapMustNameACommit`.
