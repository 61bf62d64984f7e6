# A replica with the last copy of acknowledged commits was deleted without an export

**Found by** a model that audited the manual's caveats.

**How it showed.** Two nodes were reverted in place and went on committing. The third returned with the only copy of a commit, and was rebuilt. The choice between two majorities lost the other's commits in the same way.

**Cause.** Lost batches came only from a group's own log. A replica outside that history had no way to contribute any.

**Fix (H9).** The replica leaves its group, but keeps its files until the leader has logged its commits above their last common incarnation. They come from the delta, the archive or the log, and otherwise as rows.
In a split site, every replica does the same towards the other majority's leader. The leader withholds those batches until the sites agree on a history, and then omits what that history has:
the standby may have the same commits, and an operator may keep it.

**Failed attempts.**

- Only the leaders of two majorities exported. The majority outside the placement keeps handing its leadership over, and never finished.
- A stopped replica ignored requests for row diffs. A stale leader waited for it as a source, while it waited for that leader (`TestLostHistory`, seed 4 of the rolled-back majority).
- A rejoined shard served the batches once it had passed its own fork. That can be below the site's, and a live commit was exported (seed 15, from a stopped copy).

**What remains.** A second majority could hand over only 16 MiB per shard, until [the spool](second-majority-export-limit.md).
If the two histories have no common incarnation within the last 1,024, nothing says which rows differ. The delta then has unknown outcomes, and all rows follow, of which the collector omits the live ones (`TestDivergedReplicaWithoutCommonIncarnationExportsItsRows`).
A replica without evidence of a divergence exports no rows. It may only have missed 1,024 leader changes, and each outdated row would get an entry.
An operator who empties a majority's disks before its export has ended destroys the last copy.

**Cost.** The shard has one replica fewer until the export ends, at one page per 100 ms or more, and the export pauses while 16 MiB are unmerged. One record kind and two messages, at deployment version 3.

**Tests.** `intact-replica-exports-nothing`, `TestIntactReplicaExportsItsCommitsBeforeItsRebuild`, `TestChoiceBetweenTwoMajoritiesExportsCommitsOfTheOther`, and the mutant of H9.
