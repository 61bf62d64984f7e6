# A restored standby node waits forever for a running node that was never added

**Found by** the simulator, with seed 110324 of `TestSeeds` at 957f7159.

**Cause.** A standby that restarts from empty disks first has deployment version 3. A configured node that had not been added stored that state and restarted.
Such a disk may be a snapshot from before the upgrade, so its node ignored each member until a heartbeat arrived. Members send none to it, and a restored one needed its answer to a log query.

**Fix.** A node that is no member and has no replica ignores nobody, as with an empty disk.

**Rejected.** Querying a peer after any message would send cf0baf1d a request that it does not know.

**Test.** `TestSpareBelowVersion4AnswersWithoutHeartbeat`.
