# A standby that had lost confirmed commits with its disks was promoted, and the old primary exported them only as rows

**Found** as an exception in the manual, which an issue listed as a bug.

**Symptom.** One transaction became an incomplete entry per key, although the old primary's log still had it.

**Cause.** The primary merges confirmed commits into its tables. A fork below the checkpoint erased the log index, and the export read only the tables.

**Fix.** The replica keeps the log index from before the fork, and replays its log from the fork up to the checkpoint or the start of its archive.
It works at every deployment version, and reaches back as far as the log of the shard's leader.

**What remains, and why.** Commits that have also left that log are exported as rows. Take two runs: one commits `put a, put b` and the other only `put b`,
at the same timestamp, and both then put `a` again. Once the standby has confirmed them and the log is gone, both primaries have the same tables. The standby's disks then go back
to before all of them. Both sites are now equal in the two runs, so no export can be right in both. To tell them apart, the primary would have to keep every transaction that a copy
of the standby's disks might lack. It cannot know how old such a copy is, so that means forever. A larger `log_retention` extends the reach, and a continuous backup has the transactions of its own window.

The export does not search the followers for a longer log. That would help only while the leader's log is the shorter one, as after a rebuild.

**Cost.** The export reads the log once.

**Tests.** `sim`: `TestCommitLostWithStandbyDiskIsExportedWhole` and `TestUndetectableStandbyRevertExportsRows`. `shard`: `TestCommitsWithoutArchiveAreExportedFromLog`.

**Since then.** [No fork lies below a confirmed cut](../confirmed-cut.md), so such a standby is not promoted (`TestRestoredStandbyIsPromotedOnlyAfterItsRecheck`). That entry has the proof for a revert that nobody can detect.
