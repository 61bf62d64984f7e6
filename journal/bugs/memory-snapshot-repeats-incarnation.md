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

**What remains.**

- The primary has no digest below its checkpoint, which passes the standby only with a lifted limit. The resumed leader still notices a digest above all of its batches, but its successor does not (`TestResumedPrimaryWithLiftedLimitDetectsLostHistory`). The commit archive has the missing terms, but reading them has not been tried.
- A standby has no digest between a refill and the next batch, or at a fork below its newest incarnation.
- A resume causes no challenge (H3). A shard whose standby has a prefix of both logs ships until the fence, so the cut can mix them over the distance between two shards' received timestamps.
  `TestCutSplitsNoTransactionOfResumedPrimary` shows half of a transaction at the cut, with one shard's acknowledgments lost for 500 ms. No check within a shard can prevent that, because each stream is a valid history.
  A challenge after the standby's silence would start only after a timeout. The standby would have to compare a checksum of cross-shard commits, as in H10, before each cut. That has not been tried.

**Tests.** `TestPrimaryResumedFromMemorySnapshotDetectsLostHistory`, now at deployment version 3, `TestStandbyRefusesBatchOfResumedPrimary` and `TestResumedPrimaryExportsItsCommitBelowTheFork`. Each catches a mutant of H12.
