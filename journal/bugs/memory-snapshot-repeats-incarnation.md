# A primary that resumes from a memory snapshot continues its incarnation with other commits, and the sites differ unnoticed

**Found by** a model that audited the manual's caveats.

**Symptom.** The resumed primary lacks a commit that the standby has. If it passes the standby's timestamps before they meet, both name the same incarnation, and the verdict is `HISTORY_PROVEN`.

**Cause.** H1 assumes that one leader has one log. A memory snapshot of a shard's majority makes two.

**Designs, on paper only.**

| Design | Why it is not enough |
|---|---|
| A new incarnation after the standby's silence | The leader resolves and sends timestamps until its timeout, so the two logs already differ within the old incarnation. |
| The leader refuses an acknowledgment above what it has sent | Followers serve refills above that, which would fence a healthy site. A later leader does not know the bound. |
| The standby names its newest commit, and the leader looks it up | It detects the loss while the lag limit is in force. The repair would still take the whole incarnation for common, so after the promotion the sites would differ unnoticed again. |

**Fix (H12).** A primary's replicas keep a sum of the hashes of all commits. The digest at a timestamp is that sum without the delta's later commits. The standby stores the digest of its last batch and returns it.
Teaching H4, H7 and row diffs about two hashes proved unnecessary: the leader logs a record that splits the incarnation at the last equal digest, and the existing rules then see two incarnations.
Both sites keep the digest at a fork, for an old primary that resumes after a promotion. The new primary then splits only the history that it sends, so its resume tokens stay valid.

**Cost.** 18 bytes per batch, 9 per acknowledgment, one hash per commit and replica, and two more passes of the leader over its commits. The time has not been measured.
The commits between the last equal digest and the split have an unknown outcome. A leader that has compared none splits at the start of the incarnation, so a rollback can export many rows.

**What remained.** An unknown digest passed as equal, and the cut could mix two histories. [Missing proofs](../missing-proofs.md) has both fixes.

**Tests.** `TestPrimaryResumedFromMemorySnapshotDetectsLostHistory`, now at deployment version 3, `TestStandbyRefusesBatchOfResumedPrimary` and `TestResumedPrimaryExportsItsCommitBelowTheFork`. Each catches a mutant of H12.
