# A partition just after `node recover` let a minority use an unused order

**Found by** an independent tester (a model), on the fixes of `node recover`.

**Symptom.** The lost nodes started empty and became voters, and the survivors were cut off within 10 s of the command.
After a repeated command, the survivor served alone, and both sides acknowledged writes. With five replicas, the second survivor recovered a shard again, which rolled back acknowledged writes.

**Cause.** An order ended for a group only on the node that had used it. It stayed valid on other survivors, and for a group that needed no recovery.
[Request IDs](second-recover-is-ignored.md) made a prompt repeat of the command such an order.

**Fix.** `multiraft/recovery/order.go` limits an order to the loss that preceded it. It ends for a group once the replica applies a new change of the voters.
A lost node that is heard later than 1 s after the order counts as a survivor, so its silence blocks a recovery. An earlier message may predate the loss. Renewals keep both exclusions.

**Rejected.** Ending the order at any new commit: a follower that only catches up would end it, and an idle group would not.

**Cost.** The command can time out and need a repeat if a lost node runs briefly meanwhile, or if the best survivor receives an older change of the voters only after the order.

**Tests.** `repeated-recover-splits-site`, `second-survivor-recovers-again`, `TestUnusedOrderDoesNotSplitGroupWithNewVoters`, `TestUnusedOrderDoesNotSplitGroupWhoseLostNodesReturned`.
