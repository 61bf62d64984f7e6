# A retransmitted batch gives a lost commit a later time

**Found by** the simulator: `TestRecoveryKeepsTransactionsWhole/large`, seed 150269 at 357811f8.

**Symptom.** After an election and `node recover`, a reconciliation entry's `commit_time` was 291 ms late.

**Cause.** A retransmitted change batch repeats commits of earlier batches, and the standby raises its `After` to the end of its predecessor. A fork dated only the commits above that bound.
The repeated ones got the batch's own time, and their rows replaced those from the earlier batch.

**Fix.** The backlog keeps the sender's `After`, and a fork dates every commit above it.

**Test.** `TestOverlappingBatchKeepsTimeOfRepeatedCommit`.
