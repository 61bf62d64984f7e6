# One standby node in a fast crash loop stopped all writes

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** A node of a one-replica standby was killed 0.35 s after each start, and started again 0.1 s later. No outage log opened, and writes were refused from 8 s on, in 5 of 5 runs.

**Cause.** A log opens after 0.5 s of downtime, or once a replica has been unable to take the stream for 1.5 s. That second time began anew whenever the shard had a leader.
Each process led its shards, and died before their streams had advanced.

**Fix.** The time begins anew only once the replica has received a later timestamp (`updateBlockedReplicas`). A log still opens only while the replica cannot take the stream.
Waiting for a minimum uptime instead would leave the stall at a longer round trip.

**Cost.** A node that restarts twice without receiving anything gets a log at once.

**Tests.** `sim`: `TestWritesOutlastCrashLoopOfStandbyNode`, which failed for 7 of 48 seeds without the fix, and a mutant.
