# A removal without outage logs ended the cut

**Found by** an independent tester (a model), on sites, as a hole in [the bound on refills](refill-beside-outage-log-ends-cut.md).

**How it showed.** A suspended standby had two nodes, or `outage_log = "0"`. The primary had checkpointed above the cut, and `node remove` named a dead node without `--force`.
The primary was lost during the refills. With all standby disks back, `promote --force` refused for good: "shard 3 is at timestamp 57.0 and must reach 4196346.0".

**Cause.** Without outage logs, a removal re-formed each shard from rows at any timestamp above the cut, outside the round of refills.
With two nodes, it also re-formed the control group. That group then distrusted its own cut, and required the primary's watermark.

**Fix.** A removal accepts only rows at the cut (O5), unless the standby has never had one. Its message names `--force`, which gives the cut up.
Letting the staged rows join a round would avoid that wait, but a replica without a leader has no way to report them. No code was written for it.

That bound alone left the script with two nodes failing. The survivor of two voters has every committed entry, so it now keeps its cut under three conditions:
its process has followed the group, its disk is not suspect, and the primary reports a cut that is neither zero nor higher.

**Cost.** If the primary has discarded the rows at the cut, the removal waits until the node returns or the command is repeated with `--force`. The lag limit stays lifted meanwhile.

**After a restart of the primary,** which forgets the cut, its replicated record of the standby takes that role from deployment version 5. It confirms no cut of a re-formed control group before it has recorded that group.
So the other voter has not continued alone if that record is the survivor's own state (`TestRemovalFromTwoNodesAfterPrimaryRestartKeepsStalledCut`, `TestSurvivorOfTwoNodesRequiresCutOfTheOther`).

**After a restart of the survivor,** a re-formed site must still reach the primary's watermark. Its disk may have been reverted, and only the dead node could tell. The primary's cut does not replace that,
because standby feeds may have delivered a later one. So [an unforced removal is refused](control-recovery-ends-cut.md).

**Test.** `TestRemovalFromTwoNodesKeepsStalledCut`, `TestRemovalWithoutOutageLogsKeepsStalledCut`, `TestRemovalWithoutOutageLogsRefillsAtCut` and `TestForcedRemovalWithoutOutageLogsGivesUpStalledCut`.
