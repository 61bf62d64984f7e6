# Idle streams of a revoked token stayed open, and locked out all clients and administrators

**Found by** an independent tester (a model), on security.

**Symptom.** With 16,384 leaked `Batch` streams per node, `status` failed, also after `token revoke`. A consumer that had stopped reading kept its feeds in the same way.

**Cause.** A stream was revalidated only when a message moved, and all callers shared one counter. Connections and feeds had one counter too.

**Fix.** Every 500 ms a node checks the credentials of each connection, ends the calls of invalid ones, and closes the connection a second later unless valid credentials use it too. A caller gets 7/8 of the calls and connections, and 3/4 of the feeds, that others have left, and `admin` has a reserve of 1/16. Connections beyond a share are served, but can be evicted.

**Cost.** One caller gets at most 82% of the calls, or 87% with the role `admin`, and 6 of a small node's 8 feeds.

**Tests.** `server`: `TestRevocationEndsIdleStreams`, `TestRevocationFreesFeedsThatAreNotRead`, `TestOneCallerLeavesResourcesForOthers` and `TestOtherRolesCannotTakeTheAdministratorsReserve`.
