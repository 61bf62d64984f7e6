# A refill beside an outage log ended the cut

**Found by** independent testers (models), on the standby and on suspected losses.

**How it showed.** Under `standby suspend`, the primary had checkpointed above the standby's cut. One shard then installed those rows alone, because its log's holder was silent for 3 s, or because its node was evacuated.
With the primary lost and all standby disks intact, `promote --force` refused for good: "shard 0 is at timestamp 218.0 and must reach 5931.0".

**Cause.** No round of refills runs beside outage logs, and both paths accepted rows at any timestamp above the cut.

**Fix.** Such rows wait until the cut has reached them (O5). They are installed earlier only if the replica's base is stale or below the first log, the holder has answered that it lacks the batch, or the holder has left the site.
The same bound applies to `node remove` of a node whose shards have outage logs. A silent holder also no longer lets a replica follow a fence without its log.

**Cost.** A standby whose primary has discarded the commits after the cut stays behind until the dead node returns, or until `node remove --force`. `status` advises both.

**Test.** `TestEvacuationKeepsStalledCut`, `TestSilentHolderKeepsStalledCut`, `TestForcedRemovalEndsStalledEvacuation` and `TestPrimaryLossAmidEvacuations`.
