# `node remove` dropped a node's spooled commits

**Found by** the model that wrote [the spool](second-majority-export-limit.md).

**Symptom.** After the choice between two majorities, the operator removed the nodes that had spooled an acknowledged commit. It was neither live nor exported.

**Cause.** A removal waited only for replicas and pinned snapshots, and a shard's leader accepts pages only from members.

**Fix.** Heartbeats carry the node's page count, and a leaving node stays a member until it is zero. Giving up a dead node that last reported pages needs `--force`.

**What remains.** A page is lost with its disk, so the runbook keeps the given-up directories. A control leader that has not heard from a dead node since its own start does not know that node's count.

**Cost.** One heartbeat field. Such a removal cannot end while the site is split.

**Tests.** `TestRemovalWaitsForSpooledCommits`, `TestRemovalOfDeadSpoolHolderNeedsForce`.
