# An outage log counted the bytes of a failed sync as durable

**Found by** two independent testers (models), on power failures and on earlier leads.

**Symptom.** A thin volume filled, and the sync of an outage log failed. Its holder kept running. After a restart with more space it confirmed those commits, and a later power failure lost them. The standby could never be promoted.

**Cause.** Linux marks pages clean after a failed writeback. The restarted holder read them from the page cache, and only synced the file, which wrote nothing.

**Fix.** A failed sync of a segment stops the node, like any other. A holder rewrites its last segment before it reads its end, as the Raft log does. If that write fails, it counts only the earlier segments.
Tables, spooled pages, archive segments, the witness's state and backup objects are written under a temporary name and discarded after a failed sync, so they lack this flaw (by reading).

**Cost.** A restart rewrites at most 64 MiB per log. Appends call `fsync` in place of `fdatasync`, which Go repeats after a signal; each one extends the file anyway.

**Tests.** `diskbase`: `TestFailedOutageSyncStopsTheNodeAndIsRepairedByARewrite`. `outagelog`: `TestLoadedLogCountsOnlyRewrittenBatchesAsSynced`.
