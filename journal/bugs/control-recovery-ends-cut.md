# An unforced removal ended the cut by re-forming the control group

**Found by** the simulator, as the remainder of [an earlier fix](removal-without-outage-logs-ends-cut.md).

**Symptom.** A standby of two nodes lost one, its survivor restarted, and `node remove` started without `--force`. The primary was then lost. With both disks back, `promote --force` refused for good.
A standby of three that had lost two nodes had the same fault without any restart.

**Cause.** The command re-forms the control group before it refills any shard. A group that may lack a committed cut requires the primary's watermark, so the site has no cut until it has caught up.

**Fix.** The survivors refuse the order of an unforced removal if it would end a cut that they have (O5), and check that again when they re-form the group.
The command asks them before it lifts the lag limit, although a survivor that still awaits its observers refuses only afterwards. Its message names `--force`, which already meant giving the cut up.

An independent tester (a model), on that fix, restarted survivors that were outside the control group. They knew no cut, and took that for a site without one. An unknown cut now counts, except during the first copy (`TestRemovalOfAllControlNodesAfterRestartKeepsCut`).

| Rejected option | Objection |
|---|---|
| Trust the restarted survivor | Its disk may be a revert, and standby feeds may have delivered a later cut than the primary knows. |
| Bound the cut by the returned node's shards | They may have received more than any digest vector covers, so the site could not reach that bound without the primary. |
| Read the cut from the returned node's control log | That replica is deleted once it meets the new group, and the state would need a second, provisional required cut. Not built. |

**Cost.** Removing a standby's control majority now needs `--force`, except for one node of two beside a survivor that has kept running. An empty replacement with the same ID needs no flag.

**Tests.** `TestRemovalFromTwoNodesAfterSurvivorRestartKeepsStalledCut`, `TestRemovalOfControlMajorityKeepsStalledCut` and `TestRemovalFromTwoNodesAtPrimaryLossKeepsCut`, and the scenario `removal-keeps-unproven-cut`.
