# Two removed standby nodes that booted again took over the control group, and turned the primary back into a standby

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** Two of three standby nodes died and were removed, and the site later became the primary. They booted while its only member was restarting. The site then was a standby
of the old timeline with its old members, followed a removed leader, or fenced itself for two majorities.

**Cause.** The two nodes were a majority of the control group that they remembered, and kept their replicas after they had learned of their removal. Their leader decided on the adopted state.
Its group rejected that record's state but applied its `min_state_version`, which lifted the old state above the real one. Members accepted any node as their control leader.

**Fix.** A node that the state lists as removed deletes its standby replicas, which hold only copies. Members ignore its leadership, reports and announcements, and the other site
its heartbeats and term requests. A rejected state raises no version. A removed node's primary replicas stay, because they may have commits that exist nowhere else.

**Cost.** A standby that is restored from disks older than a removal needs `standby attach` if the removed node leads it.

**Tests.** `control`: `TestRemovedStandbyNodesDoNotTakeOverThePromotedSite`, `TestRemovedStandbyNodeConfirmsNothing` and `TestRejectedStateDoesNotRaiseTheGroupsOwn`. `shard`: `TestRemovedNodesDeleteTheirStandbyReplicas`.
