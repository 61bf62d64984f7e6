# `promote --force` had no timeout while the link worked, so a standby node's failure left both sites fenced

**Found by** an independent tester (a model), on failover.

**Symptom.** After 70 s the command was still "waiting for 2 shards to change their role", and neither site served.

**Cause.** The timeout applied only while the link was silent, on the assumption that the primary would repair the shard. It cannot while the shard's node is down.
The promotion of a fenced primary had no timeout at all.

**Fix.** Both fail after 30 s if a shard has no majority, and name it. An old primary that fenced itself for the promotion then resumes.

**Cost.** A promotion also fails if the primary could have repaired the shard after more than 30 s. It must then be repeated.

**Tests.** `TestPromotionFailsIfShardHasNoMajorityAndPrimaryResumes` and `TestPromotionOfFencedPrimaryFailsIfShardLosesItsMajority`.
