# Commits stay in doubt while a shard's majority waits for a large row diff

**Open. Found by** an independent tester (a model), on commits.

**Symptom.** One replica of three returns from behind the retained log, and another dies. Interrupted commits stay undecided until the first has installed its row diff, which can take over 5 s for millions of rows.

**Cause.** A decision needs a majority's logs, and a replica acknowledges no entry until its tables continue its log.

**Why it is open.** A diff takes time in proportion to the rows, so no faster transfer meets a fixed bound. The replica would have to take the leader's log position first, and acknowledge entries without rows. That was examined in the code, but not built:

- A stale replica already votes without rows, but derives that state by replaying its log from its checkpoint. With a gap in the log, a restart finds an unusable log and rejoins as a learner, which would forget acknowledged entries. The gap needs a durable record.
- Such a voter has the longest log, so it can win an election. If the leader's disk is then lost, it must not truncate the log of the third replica, which has the only rows, and it has no entries to bring that replica up to date. That needs a new election rule and a new case of quorum recovery.

Both change the rules that keep acknowledged commits, for a stall that needs two faults and ends by itself. A larger `log_retention` avoids the diff.

**Test.** The scenario `row-diff-blocks-resolution`, an expected failure.
