# An empty disk counted as the needed node of a restored standby

**Found by** an independent tester (a model), as a regression of the [succession of a standby](restored-standby-minority-stops-primary.md).

**Symptom.** A partition cut off a one-replica standby. Copies of four nodes and one empty disk started beside the primary, which admitted them alone. The originals were promoted, and both sites acknowledged writes.

**Cause.** One copy had a later state, so the control leader replicated that before its new instance. Meanwhile the empty node saw a leader, found no restored disk in its own shard, and ended its mark. It then passed for the original host of that shard.

**Fix.** The succession is deleted, so only the witness or the override admits a new instance. A trusted host of an only replica also grants leases by itself, so its mark now lasts longer too.
In a standby, no empty disk becomes trusted while the control group may be restored, even if silent nodes are counted as copies.
The primary's check ends the mark of a copy beside a restored control group only once the state names a new instance for that process. So no such node grants a lease for the instance of the originals.

**Cost.** The stall that the succession had ended is open again, and now covers a re-formed control group too. Such a node grants no lease by itself until the primary has checked the control nodes.

**Tests.** The scenario `empty-disk-proves-succession`, and `TestEmptyStandbyDiskAwaitsCheckOfControlGroup` with a mutant. No test isolates the rule for copies, which closes the same race by reading.
