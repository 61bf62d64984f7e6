# A voter denies an entry that it is writing, and its majority is rebuilt

**Found by** the simulator: seeds 130118 and 130256 of `TestShardThatMovedInALostHistoryKeepsBothMajorities` at bf50dbfc.

**Symptom.** A shard had two majorities with leaders of the same term. One leader exported its commits and deleted its replica, although no operator had chosen a history.

**Cause.** Before it obeys a rebuild order, a replica asks its voters for its last committed entry. A follower had the entry in a pending write, answered from its durable log, and so counted as having given it up.
The first guess was the two control leaders that alternated in those runs. They play no part in the poll.

**Fix.** `LogReport.has_entry` includes pending writes.

**Test.** `TestReplicaKeepsEntryThatAVoterIsWriting`.
