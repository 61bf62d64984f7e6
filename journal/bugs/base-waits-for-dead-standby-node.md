# One dead standby node kept a continuous backup from its first base

**Found by** reading, and shown on processes by an independent tester (a model), on backups.

**Symptom.** A node of a one-copy standby died after the base's snapshot was pinned. Nothing was restorable 90 s later, although the primary could serve the base.

**Cause.** The copy retried for 10 minutes, so that a short outage does not discard hours of work.

**Fix.** A chain without a base abandons a standby's snapshot once a read has failed as unavailable. The next attempt falls back to the primary. Later bases still wait.

**Cost.** A first base starts over after an outage of a standby node that lasts over 30 s.

**Test.** The scenario `base-waits-for-dead-standby-node`.
