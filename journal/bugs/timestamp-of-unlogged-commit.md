# `restore --to timestamp:N` of a lost commit that was never logged loaded another history

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** Exit code 0, and a state without commit N.

**Cause.** N had to name a logged commit only if the timestamps of two periods overlapped.

**Fix.** That is required in every period after a gap.

**Cost.** Other points there need a time.

**Second fix.** If a later commit had the lost one's timestamp too, `restore` still loaded the later history, because the log has no record of the lost commit.
A timestamp now needs its time, and is refused if the log dates it over a second away. Asking for the time only after a gap was rejected: disks that return to a state after the log's end leave none.
A timestamp between two commits counts as of the later one's time. The earlier one may be from before the revert, and so within a second of the lost commit.

**Tests.** `backup`: `TestTimestampAfterAGapMustNameACommit`, `TestTimestampNeedsItsCommitTime` and `TestReissuedTimestampOfUnloggedCommitIsRefused`, with a mutant.
