# A standby node's crash during the installation of a refill left nothing to promote.

**Found by** reading the documents, which listed it as an exception to the guarantees.

**Cause.** The first shard that installs its row diff ends the old cut, and the new cut needs the diffs of all others. Those were discarded by a restart, an election or a fence.

**Fix.** A diff is durable before it is reported as staged: the file `RETAINED` lists its tables. Its replica keeps it until the shard has passed it, a later round begins, or the timeline changes.
A follower that has one takes the leadership if the site is installing and its leader has none. A new control leader derives the interrupted round from the reports.

The decision to install is not replicated. A site without a cut installs whatever is staged, and a site with one can still choose either.

A restart of the primary had another cause, which is in [the entry on mixed timestamps](refill-mixes-timestamps.md).

**Cost.** One more synced file per shard and refill, from deployment version 3. A diff that is installed after a restart discards the lists of changed keys, so the next row diff from that replica compares digests.
The standby has no cut until the crashed node has returned.

**Tests.** `TestCrashDuringInstallationOfRefillLeavesCut` and `TestRestartOfPrimaryDuringRefillLeavesCut` in the simulator, `TestCrashBetweenRefillRecordAndInstallationLeavesCut`,
`TestFollowerWithStagedRefillTakesLeadershipToInstallIt`, `TestRetainedBatchIsCommittedAfterCrashes` and the scenario `crash-during-refill-installation`.
