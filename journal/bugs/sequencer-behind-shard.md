# After a rollback of the control group, acknowledged commits were invisible to later transactions

**Found by** the simulator, once a model had extended its checks to runs with lost history. It has not been reproduced on processes.

**How it showed.** In 5 of 250 seeds with a rolled-back majority, a commit from after the rollback was in neither the final snapshot nor the reconciliation log.

**Cause.** The control group had lost epoch ranges, but one shard had kept its log. That shard voted up to millions of epochs above the sequencer, so every later snapshot,
and the standby's cut, was below its commits. Only a fenced site skipped those epochs.

**Fix.** Each epoch request names the highest epoch that the node's gateway and shard leaders have used, and the sequencer answers above it (T7).
A new leader needs such an answer before its first vote.

**Cost.** Up to 17 bytes per epoch request, from deployment version 3.

**What remains.** A shard leader that keeps running during the rollback can vote before its node's repeated request has reached the new sequencer.
Such a commit is invisible until it has. The sweeps have not shown that.

**Test.** `TestRolledBackSequencerSkipsTimestampsOfShards`. The sweeps now check the real-time order after such a rollback too.
