# `restore --to timestamp:N` succeeded without commit N once the period with it had expired

**Found by** a developer (a model), while checking a suspicion that pruning disables the checks of a timestamp.

**Symptom.** A site returned with an old disk, and issued the timestamps of its lost commits again. After the retention had removed the period before the gap, `restore --dry-run` accepted the timestamp of a lost commit, for a state of the later history.

**Cause.** [The check](restore-timestamp-of-other-history.md) inferred another history from the periods that were still stored.

**Fix.** It also uses the record of lost chains, which every later segment carries.

The check for [the first segment of a timeline](restore-timestamp-of-abandoned-timeline.md) likewise needed the segment before it. It now falls back to the distance between the base and the segment's end.
That case needs a base at the fork itself that names the new timeline, and three attempts on processes gave none: the primary's snapshots were above the lost commits, and a rejoining standby whose cut was at the fork refused reads. Only a unit test shows it.

**Cost.** Once a backup has recorded lost commits before a gap, a timestamp that names no commit needs a time for good, not only until that period expires.

**Limit.** If the backup had stored none of the lost commits, it records no lost chain.

**Tests.** Scenario `restore-timestamp-of-pruned-history`. `backup`: `TestTimestampAboveAForkMustNameACommitAfterPruning`.
