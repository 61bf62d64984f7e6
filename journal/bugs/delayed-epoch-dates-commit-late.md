# An epoch that reached a leader after a later commit gave that commit a late `commit_time`

**Found by** the simulator: `TestOverloadedSites`, seed 220411 at 6fc44e80, and seed 230401 at 3b2b32d7 (507 ms late, with a slow gateway alone).

**Symptom.** A reconciliation entry's `commit_time` was 65.4 s after the acknowledgment. The manual allows about 200 ms, so the check is right.

**Cause.** A slow gateway fetched epoch 789, and passed it to its node's leader 300 ms later. The deployment was also suspended for 65 s in that interval.
The leader had meanwhile committed at 790.1, with a start timestamp from another gateway. It then appended the close record of 789, with the time of arrival.
`estimateCommitTime` dates a commit 100 ms after the close record below its timestamp, and assumes that this record preceded the vote.
In general, only an epoch's arrival put a time into the log, and votes do not wait for epochs.

**Fix.** A leader closes timestamps of its own when epochs do not date its votes (`shard/committime.go`). The record is the ordinary close record, so the fix needs no new format and no deployment version.

- Before a further vote or close record, it closes its last vote with that vote's time, if the first unclosed one is 100 ms old.
- Before a vote, it closes the timestamp below it with the current time, if its last close record is 100 ms old. The vote skips one counter value if that timestamp is already closed.
  This also ends the [early times](entry-time-precedes-request.md) during a sequencer's failover.
- An entry takes the earliest time of its parts, and no longer that of its last shard. The commit timestamp is one shard's vote, and another shard can learn of it only after a stall.

**Cost.** A vote stores three integers and reads no clock. While epochs are late, a shard with votes logs at most 20 more records of 25 bytes per second, in entries that it proposes anyway.

**Options.**

| Option | Objection |
|---|---|
| Close the leader's own timestamps (chosen) | It was rejected twice, because it advances the resolved timestamp without the sequencer. But a close record only promises that the shard votes no lower, which the leader's maximum already ensures (T2), and a resolved timestamp inside an epoch has always followed from an undecided vote. |
| Close only the last vote, and only before a late epoch | Under continuous votes, all but the last stay late by the gateway's delay. |
| Keep the votes' times in memory until an epoch covers them | A failover takes exactly the commits that no epoch has covered. |
| Date the close record by the leader's first vote above it, or by the epoch's issue | A vote just after the arrival becomes early by the same delay, because no sample separates the two votes. |
| Estimate from the record's earlier time | The same early error. The estimate also divides lost batches, and replicas of two releases must form the same ones. |
| Drop an epoch that arrives late and below a vote | A gateway that stays slow would hold the cut. |
| A new record with a time per vote or log entry | It works only from version 4, costs bytes in normal operation, and needs samples above the closed timestamp in every reader. |

**Other users of these times**, by reading. The feed, `restore --to` and `undo` take the lowest sample of any shard at or above a timestamp. A stall of all shards made that late too, and the vote's own record now
bounds it. It is still late if the leader fails before its next record and no other shard has a sample, as the manual says. The loss window needs a time before the issue of a closed timestamp and one after it,
which the new records also have.

**What remains.** An incomplete entry can lack the part of the shard with the highest vote, and can then be late. The leader measures the 100 ms on its monotonic clock, so it misses a suspension that stops that clock.

**Tests.** `shard`: `TestCommitBeforeDelayedEpochHasItsOwnTime` (1.04 s late without the fix), `TestCommitsHaveTheirOwnTimesWhileEveryEpochIsDelayed` (520 ms late) and `TestCommitsWithoutNewEpochHaveTheirOwnTimes` (910 ms early).
`reconcile`: `TestEntryHasTheEarliestKnownTimeOfItsParts`. `sim`: `checkEntryTime`, in every run, which now also refuses a time before the request. With the fix, 1,500 seeds of `TestOverloadedSites` from 230000 pass it.
