# An epoch that reaches a leader after a later commit gives that commit a late `commit_time` (open)

**Found by** the simulator: `TestOverloadedSites`, seed 220411 at 6fc44e80, and seed 230401 at 3b2b32d7 (507 ms late, with a slow gateway alone).

**Symptom.** A reconciliation entry's `commit_time` was 65.4 s after the acknowledgment. The manual allows about 200 ms, so the check is right.

**Cause.** A slow gateway fetched epoch 789, and passed it to its node's leader 300 ms later. The deployment was also suspended for 65 s in that interval.
The leader had meanwhile committed at 790.1, with a start timestamp from another gateway. It then appended the close record of 789, with the time of arrival.
`estimateCommitTime` dates a commit 100 ms after the close record below its timestamp, and assumes that this record preceded the vote.

**Extent.** The error is the time from the commit to the epoch's arrival, plus up to 100 ms. By reading, the close record itself is right, because its times
bound the epoch's issue, and [an entry's time is only displayed](entry-time-precedes-request.md).

**Options.** None was built.

| Option | Objection |
|---|---|
| Date the close record by the leader's first vote above it | A vote just after the arrival becomes early by the same delay, because no sample separates the two votes. It also changes the times that loss windows and restores use. |
| Estimate from the record's earlier time | The same early error. The estimate also divides lost batches, and replicas of two releases must form the same ones. |
| Drop an epoch that arrives late and below a vote | A gateway that stays slow would hold the cut. |
| Close the last vote, with its own time, before a late epoch | It advances the resolved timestamp without the sequencer. |
| Store a time with each vote | Exact, but a new log format. |

**Test.** `shard`: `TestCommitBeforeDelayedEpochHasItsOwnTime` is an expected failure with a delay of 1 s, and passes without the delay. `checkEntryTime` is unchanged, so the seed still fails.
