# Two restored disks of a five-node standby stop the primary

**Open.** Found by an independent tester (a model), on the [votes of restored sites](replaced-control-group-inherits-vote.md), as a regression of that fix.

**Symptom.** Without a witness, two control nodes of a one-replica standby started from copies. The primary refused reads and writes until the override.

**Cause.** The standby became a new instance, which only the witness or the override could admit, although its originals could not be promoted without the other three nodes.

**Failed attempt.** The new instance named a needed node, with a shard's only replica and its own disk, which had followed it. The primary then admitted it alone.
An [empty disk passed for that node](empty-disk-proves-succession.md), and both sites became primaries. Longer marks closed that case, but the absence of a mark does not show that a node has its predecessor's replica.
A copy of the new instance also inherited the proof. So the mechanism is deleted. Another attempt needs evidence from the replica itself.

**Rejected.** Keeping the instance ID is simpler. But the originals' control leader could then grant leases while the copies and the other nodes are promoted.
A re-formed control group did keep its ID in that case, which by reading had that flaw. It now always becomes a new instance, so it has the same stall.

**No fix.** A standby whose directories have all been moved with `cp` has no such node. Its disks and messages are the same as if its originals ran behind a partition, where they can be promoted alone.
Any lease from it could therefore make a second primary, so without a witness it still needs the override.

**Tests.** These are expected failures: the scenarios `restored-standby-minority-stops-primary` and `unreplicated-standby-loses-vote`,
and the cases with one replica of `TestRestoredStandbyIsAdmittedOnlyBesideNeededNode` and `TestReformedStandbyKeepsOnlyVoteThatLostNodesCannotUse`.
`TestNewInstanceOfOneReplicaStandbyIsAdmitted` shows that the witness or the override admits such a standby.
