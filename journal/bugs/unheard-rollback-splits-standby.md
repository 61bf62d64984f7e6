# After a rollback of a majority, a running node that heard only one of its nodes shipped half of a transaction

**Found by** a model that read the rule for unchecked majorities. [Its journal entry](../history-proofs.md) listed the gap.

**How it showed.** Shard A had shipped a commit that shard B still had in doubt. A's majority was rolled back and answered B's query with an abort. B shipped past the vote, and the standby's cut had only A's part.

**Cause.** B held its stream only if heartbeats showed that A's majority had started. Heartbeats can be lost, and race with the decision.

**Fix (H8).** The evidence travels with the data. A leader marks its votes while its process is unchecked or a challenge is open, until the standby has accepted something from this leadership.
The gateway copies the mark to the decision. A shard logs a hold before such a decision, so that its next leader holds too, and asks the control leader for a new challenge.
Yes votes are marked as well, because a rolled-back shard can vote below what its standby has received.

**Designs that I dropped.**

- An unchecked leader aborts nothing. A restart during a link outage would then leave transactions in doubt, against P3.
- Every new leader marks its votes until it has answered a challenge. That needs no knowledge of restarts, but each leader change would stop the cut for a challenge.
- A holding shard marks all of its answers. Two busy shards would renew each other's holds for ever. It marks only repeated answers, up to the epoch of its own marked decisions.

**What remains.** A leader that kept running but was behind, and that one reverted follower elects, marks its votes only once the control leader has heard that follower's start.
That needs [the loss of an acknowledged commit](reverted-disk-loses-commit.md) too.

**Cost.** If a node leads a shard before its check has ended, the standby's cut waits for up to two more challenges. One record kind, at deployment version 3.

**Tests.** `TestStandbyStaysAtomicIfOneRolledBackNodeIsUnheard`, and the mutant of H8.
