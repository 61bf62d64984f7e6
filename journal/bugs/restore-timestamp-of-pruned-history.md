# `restore --to timestamp:N` succeeded without commit N once the period with it had expired

**Found by** a developer (a model), while checking a suspicion that pruning disables the checks of a timestamp. An independent tester (a model), on backups, then found the first fix incomplete.

**Symptom.** A site returned with an old disk, and issued the timestamps of its lost commits again. After the retention had removed the period before the gap, `restore --dry-run` accepted the timestamp of a lost commit, for a state of the later history.

**Cause.** [The check](restore-timestamp-of-other-history.md) inferred another history from the periods that were still stored.

**Failed attempt.** If a segment recorded a lost chain, N had to name a commit. The first commit of every epoch has the counter 1, so a new history under any load has a commit at nearly every lost timestamp: 10 of 10 were accepted. That rule remains for lost commits above the end of the log.

**Fix.** The record of a lost chain, which every later segment carries, also has the chain's end. `restore` and `undo` refuse every timestamp from the last kept one to that end in a later period, as they do while both periods are stored.

The check for [the first segment of a timeline](restore-timestamp-of-abandoned-timeline.md) likewise needed the segment before it. It now falls back to the distance between the base and the segment's end.
That case needs a base at the fork itself that names the new timeline, and three attempts on processes gave none: the primary's snapshots were above the lost commits, and a rejoining standby whose cut was at the fork refused reads. Only a unit test shows it.

**Cost.** Once a backup has recorded lost commits before a gap, a timestamp that names no commit needs a time for good, not only until that period expires. So does every timestamp in the lost range, which includes new commits until the deployment has restarted as often as the lost history did: each restart raises the epoch by 2^24. If restored disks return a deployment to an earlier timeline than the one on which the chain ended, that range has all later timestamps of the earlier timeline.

**Remainder.** A lost commit above the end of the log, or one whose loss 4ec7aff2 has recorded, is [recognized by its time](timestamp-of-unlogged-commit.md).

**Tests.** Scenario `restore-timestamp-of-pruned-history`. `backup`: `TestTimestampOfALostChainIsRefusedAfterPruning`, `TestTimestampAboveAForkMustNameACommitAfterPruning`.
