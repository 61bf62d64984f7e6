# Restored disks from a time when the lag limit was lifted served clients without the standby's check

**Found** by a developer (a model), who read the fix for restored shards.

**Symptom.** The limit had returned after the disks were copied, and the standby had later commits. With the link down, the restored primary served stale reads and acknowledged writes.

**Cause.** `standby suspend` waives the check, and the node took any lifted limit for that command, including one from the restored disks.

**Fix.** A suspension, an attachment and a promotion record the processes whose restore they accept, and only those skip the check.
A suspension of such a site also tells the standby again, which may take the limit to be in force.

**Rejected.** A counter of suspensions needs each node to know its value from before the command, and a node that learns the state late would miss its waiver.

**Cost.** A restored primary whose standby is gone needs `standby suspend` even if its limit is lifted. It applies from deployment version 3,
because an earlier control leader records no waiver, so disks from before `upgrade finalize` still skip the check. So do those from before the site had a standby.

**Tests.** `sim`: `TestRestoredDisksWithLiftedLimitServeOnlyAfterNewSuspension` and `TestRestoredDisksWithLiftedLimitAreFencedByStandby`.
