# `site detach` moves a commit that a feed has delivered into the reconciliation log

**Found by** an independent tester (a model), who detached a primary twice.

**How it showed.** In the simulator, a plan for all disks had a cut below the site's watermark in 5 of 10 seeds of a second detachment, and in 5 of 10 with single replicas. Without a standby, a feed delivers up to the watermark.

**Cause.** A replica logs its commit index only with its next entries. The inspection treated the entries above that index as `node recover` treats those of a lone survivor, and ignored their close records.
With three voters a follower's log usually proves them, which hid the bug. A detached site starts with sole voters, so the second detachment had no such proof.

**Fix.** The plan takes a replica's whole log as committed if the surviving disks that are not copies would elect it, as a restart would. The log reader follows membership changes for that.

**Rejected.** Syncing each commit index before a report would add a log write to every close record.

**Limit.** If a shard has lost its majority, the cut can still lie below the watermark. The survivor may lack those commits altogether.

**Tests.** `TestDetachmentKeepsCommitsUpToWatermark` and `TestPlanCommitsTailOnlyIfSurvivorsWouldElectItsReplica`.
