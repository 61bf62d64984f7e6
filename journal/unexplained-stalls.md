# Unexplained events, tried on one machine

These three were seen once on separate machines. None showed again on one, so their causes remain unknown.

One run each, at 340f5b2a, on 20 cores that other tests shared: `local up --primary-nodes 6 --standby-nodes 3 --memory 1GiB`, and `bench --rate 30000 --scale 0.2 --timeout 5s`.
All three verified and had no misses. The rate and the data are far below those of the original runs.

| Event | Trial | Result |
|---|---|---|
| [One slow standby node throttled all primaries](peak-results.md#what-failed) | One standby node delayed each delivery by 100 ms, for 30 s of 80. | The lag stayed below 0.8 s, and `status` named the node. With one replica per shard, no other node can take its streams, so a slower one would throttle writes by design. |
| [A standby machine became unreachable during a continuous backup](point-in-time-recovery.md) | The backup ran for 25 s, then 5% of the time for 20 s, then freely for 20 s. | Its peak memory was 493 MiB until it could catch up, and 1,188 MiB afterwards. A longer backlog was not tried. |
| [Two survivors refused transactions 50 s after a kill](large-run.md) | One primary node was killed early in a run of 120 s. | The p99 was 33 ms, and the longest stall 73 ms. |

## Other single reports

An independent tester (a model) tried these at 970928af, mostly once each, on five cores and tmpfs, at up to 14,000 commits/s. That does not refute them at full scale.

| Report | Result |
|---|---|
| [Transactions stayed in doubt for 10 s](bugs/slow-data-link-holds-cut.md) with a dead node in each site | Not reproduced, also with a slow disk. The lag stayed at or below 1.3 s. |
| A lag of 8.6 s after a primary node was wiped | At most 1.3 s in three wipes |
| [A lag of 3.1 s during `node add`](measurements-of-version-4.md) | Confirmed in 4 of 4 runs: 1.1 to 2.7 s, even at 300 commits/s. That is within the limit, and was not traced. |
| [One shard refused commits as overloaded](measurements-of-version-4.md) | Seen with one replica dead and another's disk delayed by 300 ms, and never without a fault |
| [A slow second in each half minute](slow-seconds.md) | None in 70 s, which fits the disk as the cause |
| [A starved drill did not finish](bugs/slow-voters-split-votes.md) | It finished in 49 s. |
| [Range deletes took 3.1 s](range-deletes.md) | 99 to 156 ms in eight deletes |
| [A returning node stalled shards for 0.8 s](drills.md) | No misses, and a longest stall of 392 ms |
| [No scan after the waiver of restored disks](bugs/restored-shard-splits-without-standby.md) | Both variants of the scenario pass. |

## Seen during other tests

None of these has a test or a traced cause.

| Event | Seen by |
|---|---|
| Under a lifted limit, `promote --force` within 1 s of a one-way cut waits without a timeout, and the standby stays fenced. `status` names the remedy. | An independent tester (a model), at 970928af and 14f312d5 |
| With a reverted primary and a dead witness, a promotion with the override leaves the new primary without a lease until a second override. | The same |
| After a withdrawn handover that the standby learns of only from the witness, automatic failover can stay unarmed. | The same |
| A read waited for 9.1 s beside a paused node. In 46 further pauses, the longest wait was 3 s. | The acceptance test, once, at a load average above 100 |
| A shard with two histories served no read for 30 s. That did not recur in 60 runs. | The scenario `expired-order-overwrites-majority`, once, at a load average near 350 |
