# A standby that has migrated from 4d6bfe6 exports a row that was never lost

**Found by** a model, by reading. The upgrade page described it as a limit.

**How it showed.** On processes, a shard was idle for 76 s, its standby stopped, and the primary overwrote a row. After the migration, the old value had a pending entry.

**Cause.** Without an incarnation or a retained outcome, [the standby compares rows](../minimum-version.md). It asked for the primary's rows as of its own checkpoint.
The primary took that for a refill, which needs rows from above its first incarnation, so each unshipped write looked like a difference.

**Fix.** A comparison now says that it is one, and gets the requested timestamp, or the primary's checkpoint if that is later.

**If the primary's tables have later commits,** and it has forgotten the standby's last one, nothing tells an overwritten row from a lost one. Dropping it would take a missing proof for equality.
Its entry now has an unknown outcome, as a whole commit in that range always had. The same holds for every rollback.

**Wrong guess.** The upgrade page said that the shard had to be idle for 10 minutes. One checkpoint and the 30 s of an outcome suffice.

**Tests.** `migrated-standby-exports-live-row` and `TestOverwrittenRowOfUnprovenHistoryHasUnknownOutcome`.
