# Two restored disks of a five-node standby stopped the primary

**Found by** an independent tester (a model), on the [votes of restored sites](replaced-control-group-inherits-vote.md), as a regression of that fix.

**Symptom.** Without a witness, two control nodes of a one-replica standby started from copies. The primary refused reads and writes until the override.

**Cause.** The standby became a new instance, which only the witness or the override could admit, although its originals could not be promoted without the other three nodes.

**Fix.** The new instance names a node with a shard's only replica and its own disk, which had the same state before and has followed it since. Its state version jumps, so that node ignores the originals from then on.
The primary then replaces the predecessor in the record alone, unless that has sent a later summary, with which it may have moved the shard.

**Rejected.** Keeping the instance ID is simpler. But the originals' control leader could then grant leases while the copies and the other nodes are promoted.
A re-formed control group did keep its ID in that case, which by reading had that flaw. It now uses the same proof, so most lost voters always mean a new instance.
A first version waited up to 1.5 s for the node's heartbeat. The marks of restored and empty disks could have ended meanwhile, so the wait is gone.

**No fix.** A standby whose directories have all been moved with `cp` has no such node. Its disks and messages are the same as if its originals ran behind a partition, where they can be promoted alone.
Any lease from it could therefore make a second primary, so without a witness it still needs the override.

**Cost.** Four fields, at deployment version 5. There is no proof during a site procedure, or from a node that has outage logs or counts as lost, so those still need the witness or the override.

**Tests.** The scenario `restored-standby-minority-stops-primary`, `TestRestoredStandbyIsAdmittedOnlyBesideNeededNode` with a mutant, and `TestPrimaryAdmitsSuccessorOnlyWithCompleteProof`.
