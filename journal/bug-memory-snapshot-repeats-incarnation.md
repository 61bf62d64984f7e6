# A primary that resumes from a memory snapshot continues its incarnation with other commits, and the sites differ unnoticed

**Found by** a model that audited the manual's caveats. The bug is open. A fix is possible, and none has been built.

**How it shows.** The resumed primary lacks a commit that the standby has. If it passes the standby's timestamps before they meet, both name the same incarnation, and the verdict is `HISTORY_PROVEN`.

**Cause.** H1 assumes that one leader has one log. A memory snapshot of a shard's majority makes two.

**Designs, on paper only.**

| Design | Why it is not enough |
|---|---|
| A new incarnation after the standby's silence | The leader resolves and sends timestamps until its timeout, so the two logs already differ within the old incarnation. |
| The leader refuses an acknowledgment above what it has sent | Followers serve refills above that, which would fence a healthy site. A later leader does not know the bound. |
| The standby names its newest commit, and the leader looks it up | It detects the loss while the lag limit is in force. The repair would still take the whole incarnation for common, so after the promotion the sites would differ unnoticed again. |
| A running hash of the commits in each incarnation | Sufficient, if the repair uses it too. |

The last one needs the hash in checkpoints, refills, forks and batches. H4, H7 and row diffs must then treat an incarnation with two hashes as not common, and export its commits with unknown outcomes.
A mistake in any of them fences a healthy site, so detection should not land without all of it.

Until then, restart a node in place of resuming its memory. `verify` finds the difference.

**Test.** `TestPrimaryResumedFromMemorySnapshotDetectsLostHistory`, as an expected failure.
