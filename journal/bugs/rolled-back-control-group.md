# A rolled-back control group could commit no state, not even its own fence, once another node had a newer one

**Found by** an independent tester (a model), on histories.

**How it showed.** The three control voters of a primary of four nodes were restored from copies that lacked a `standby suspend`. After the standby's promotion, the old
primary still served reads and acknowledged writes, and `rejoin` failed for good.

**Cause.** Every node keeps the highest state version that it has seen. The leader proposed successors of that state, and the group accepts only successors of its own.
If the leader had been elected before it met the fourth node, the group did commit, and the other nodes ignored its lower versions.

**Fix.** A leader that sees a state above the group's commits one of the two at a version far above both. It keeps the group's own if that has a timeline or a fence which the other would undo.
On a primary, the record also skips the epoch ranges that the group may have lost. The shards' history checks then fence the site if commits are missing.

**Failed attempt.** I first required only that the group has most control nodes of the newer state. Two removed nodes then continued the state of a promoted site of one node
(`TestRemovedStandbyNodesDoNotTakeOverThePromotedSite`). The two memberships must now share a majority of each. Otherwise the state belongs to a second group, which the split fence handles.

**Cost.** None. The record uses fields that both releases apply.

**Tests.** `rolled-back-control-group-never-fences`, `TestRolledBackControlGroupFencesItselfAndRejoins` and `TestStandbyRestoredFromItsTimeAsPrimaryFollowsAgain`.
