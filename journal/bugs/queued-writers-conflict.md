# Writers that queued with `GetForUpdate` conflicted if they did not write the locked key.

- **Found by** an independent tester (a model), on clients.
- **Cause:** the lock passed on at the vote, and the next owner's read waited only for a write of the locked key. Without one, its snapshot preceded the previous owner's commit.
- **Fix:** locks pass on at the vote only if the transaction writes all of them on that shard, and otherwise at the decision. A bound read under a lock starts at the last commit timestamp of an owner.
- **Cost:** the turn of such a cross-shard owner lasts until its decision.
- **Tests:** the scenario `queued-writers-conflict`, and `TestNextOwnerOfUnwrittenKeyReadsAboveCommitOfPreviousOne`.
