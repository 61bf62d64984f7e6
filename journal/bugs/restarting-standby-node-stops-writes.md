# One standby node in a fast crash loop stops all writes

Found by an independent tester (a model), on recorded histories.

**Symptom.** A node of a one-replica standby was killed 0.35 s after each start, and started again 0.1 s later. No outage log opened, and writes were refused from 8 s on, in 5 of 5 runs.

**Cause.** A log opens after 0.5 s of downtime, or once a replica has been unable to take the stream for 1.5 s. That second time began anew whenever the shard had a leader.
Each process led its shards, and died before their streams had advanced.

**Partial fix.** The time begins anew only once the replica has received a later timestamp (`updateBlockedReplicas`). A log still opens only while the replica cannot take the stream.
Waiting for a minimum uptime instead would leave the stall at a longer round trip.

**Cost.** A node that restarts twice without receiving anything gets a log at once.

**What remained.** A second tester (a model) still stopped writes in 5 of 5 runs on a link of 150 ms each way, and in 1 of 2 at 60 ms with an uptime of 0.4 s. No commit was lost.
With the shipped unit's `RestartSec=2`, no write failed. There are two further causes:

- The next process has the unchanged cut, so its log is dropped before it has received anything.
- The crashing node is chosen as the holder of a log, and is never down for long enough to be replaced.

**Failed attempt.** Keeping an empty log for 1 s removed the first cause, but 13 of the first 55 seeds still failed. The one that was traced had the second. The change was not kept.

**Second fix.** A node that dies within 2 s of a restart is in a crash loop until one process has run for 2 s. Meanwhile it counts as down for outage logs: its shards keep theirs, and it holds none.
Counting it as dead in the failure detector would also delay every ordinary restart's elections. All 64 seeds at 150 ms now pass.
The partial fix was then removed, because 60 seeds no longer caught its mutant.

**Tests.** `sim`: `TestWritesOutlastCrashLoopOfStandbyNode`, which failed for 7 of 48 seeds without a fix. `TestWritesOutlastCrashLoopOfDistantStandbyNode`, with a mutant.
