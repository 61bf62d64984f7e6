# The bytes of a small rejoin

**Problem.** With 16 shards and TLS, a rejoin that had missed a few hundred KB moved up to 1.27 times the acceptance test's limit.
Most of that did not depend on the missed bytes; [acceptance-test.md](acceptance-test.md) has the breakdown. The limit is unchanged.

| Commit | Change |
|---|---|
| 68c735f | All shards share one socket per lane until the load is heavy. TLS handshakes had been 38% of the bytes. |
| ec570a1 | A change stream pauses after 1 s without acknowledgments, so a restored link delivers fewer obsolete batches. |
| 67920a8 | Heartbeats between the sites omit what the other site knows. |
| 1fd3e89 | Under a light load, frames between the sites are compressed with their predecessors as the dictionary. |
| 7b3acac, 08f0ce5 | Merged lost batches are not fetched again after a change of leader or collector. |

The gain of each by itself was not recorded, and the manual went on describing the failure. The test now reports `MaxCatchUpPercent`.

```sh
go test ./internal/testing/acceptance -run RandomFaults -v -seeds 1 -first-seed 4004 -faults '^failover$' -duration 90s
```

That is the seed that failed. On 85eabd0, with four cores, its ten rejoins moved 0.39 to 1.23 MB, at most 46% of their limits.
Seed 4, which also has 16 shards and TLS, passed with 18 rejoins.
