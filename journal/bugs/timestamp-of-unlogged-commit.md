# `restore --to timestamp:N` of a lost commit that was never logged loaded another history

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** Exit code 0, and a state without commit N.

**Cause.** N had to name a logged commit only if the timestamps of two periods overlapped.

**Fix.** That is required in every period after a gap.

**Cost.** Other points there need a time.

**Open.** If a later commit has the lost one's timestamp too, `restore` loads the later history. The log has no record of the lost commit.
Once the lost period has expired, the same holds for a logged commit [whose loss 4ec7aff2 has recorded](restore-timestamp-of-pruned-history.md).

**Tests.** `backup`: `TestTimestampAfterAGapMustNameACommit`, and the expected failure `TestReissuedTimestampOfUnloggedCommitIsRefused`.
