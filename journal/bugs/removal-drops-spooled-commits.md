# `node remove` dropped a node's spooled commits

**Found by** the model that wrote [the spool](second-majority-export-limit.md).

**Symptom.** After the choice between two majorities, the operator removed the nodes that had spooled an acknowledged commit. It was neither live nor exported.

**Cause.** A removal waited only for replicas and pinned snapshots, and a shard's leader accepts pages only from members.

**Fix.** Heartbeats carry the node's page count, and a leaving node stays a member until it is zero. Giving up a dead node that last reported pages needs `--force`.

**What remains.** A page is lost with its disk, but is only a second copy: the given-up replicas export again before they are deleted, unless an operator empties their disks
(`TestSiteWithTwoMajoritiesRejoinsWithoutItsSpool`).

**After a restart** a control leader took a missing heartbeat for zero pages, and a node did not know yet that its replica had diverged. So the site's state now lists the holders, and all nodes of a split site.
A node leaves the list, or the site, only once it reports no page and has compared each replica with its group.

**Cost.** One heartbeat field. Such a removal cannot end while the site is split.

**Tests.** `TestRemovalWaitsForSpooledCommits`, `TestRemovalOfDeadSpoolHolderNeedsForce`, `TestRestartedSiteRemembersDeadSpoolHolder`, `TestRemovalWaitsUntilStartedNodeHasComparedItsReplicas`.
