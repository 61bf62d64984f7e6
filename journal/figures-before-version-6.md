# Figures before deployment version 6

All figures are from verified runs of the [`freight` workload](../docs/reference/benchmarks.md), with 64 shards, 3 synced replicas and the standby attached at a round trip of 120 ms.
Times are in ms. Each run alternated with one of release cf0baf1d on the same machines. [Performance](../docs/reference/performance.md) has the current figures.

## One machine

Both sites and the load generator on 32 cores and one disk: 3 primary and 3 standby nodes, no TLS.

```sh
plimsoll bench --rate 150000 --duration 5m --timeout 5s
```

| Three runs each | f592b5b3 | cf0baf1d, whose first run had a busy host |
|---|---|---|
| Misses | 870; 333; 848 | 27,380; 282; 790 |
| p50 | 18; 17; 17 | 37; 19; 17 |
| p99 | 401; 217; 420 | 1,794; 190; 247 |
| Lag p99 | 639; 449; 586 | 1,163; 465; 477 |
| CPU per commit, and the primary's part, in µs | 132, 93; 130, 91; 127, 89 | 143, 100; 136, 96; 131, 93 |
| Bytes written per commit | 3,057; 3,033; 3,058 | 2,954; 3,055; 3,039 |

**The targets of a p99 of 50 ms, a lag of 250 ms and 100 µs are missed, and the p99 may have regressed.** It comes from single slow seconds, [probably the disk's](slow-seconds.md).
The runs write 460 MB/s, and leave about 500 bytes of compaction debt per commit.

[More shards](per-shard-costs.md) cost throughput: on 8 cores, 256 saturate at 77% of the rate of 64, and 1,024 at 46%.

## Separate machines

Three sets of 6 + 2 machines with 8 cores, which were not picked, with TLS and two generators each, at ed187a78. One primary was killed during the warm-up.
Their traffic goes through tunnels that take about 1.5 cores. The **floor** is four round trips and one sync without the database, during the run.
**Steal** is the share of time that the primaries lost to their hosts.

**Every run misses the target of a p99 of 50 ms.** On these machines, the floor alone mostly did too.

[The large run](../docs/operate/sizing.md#the-large-run), at 150,000 commits/s for 120 s:

| Set | p50 | p99 | Misses | Lag p99 | Floor's p99 | Steal | cf0baf1d: p50 | p99 | Misses | Lag p99 | Floor's p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A | 80 | 2,490 | 43,888 | 930 | 61 | 10% | 78 | 500 | 28 | 1,327 | 51 | 9% |
| A | 126 | 3,457 | 170,300 | 1,434 | 83 | 17% | 93 | 371 | 30 | 1,008 | 87 | 15% |
| B | 76 | 786 | 16 | 1,851 | 54 | 10% | 50 | 307 | 0 | 647 | 55 | 7% |
| B | 44 | 174 | 0 | 623 | 54 | 8% | 102 | 1,868 | 17,252 | 1,028 | 107 | 16% |
| C | 71 | 1,057 | 18,099 | 877 | 75 | 9% | 95 | 1,020 | 90 | 840 | 37 | 5% |
| C | 77 | 508 | 7 | 1,286 | 34 | 6% | 98 | 565 | 0 | 967 | 35 | 8% |

**ed187a78 had the higher p99 in four of these six pairs, and more misses in total.** A regression is not ruled out.

In memory, at 200,000 commits/s for 60 s, with `--scale 1` and default budgets:

| Set | p50 | p99 | Misses | Lag p99 | Floor's p99 | Steal | cf0baf1d: p50 | p99 | Misses | Lag p99 | Floor's p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A | 39 | 123 | 560 | 1,655 | 57 | 11% | 70 | 512 | 4,054 | 2,163 | 68 | 16% |
| B | 25 | 58 | 0 | 194 | 34 | 5% | 39 | 214 | 803 | 868 | 73 | 11% |
| C | 90 | 2,753 | 52,807 | 557 | 52 | 9% | 152 | 5,014 | 407,618 | 975 | 61 | 15% |

### Growth

One run each at 0172053e, with six standby machines, five generators and `cache = "80MB"`. The floor's p99 was 90 ms, and steal 3 to 61%.

| Run | Commits/s | Misses | p50 | p99 | Lag p99 |
|---|---|---|---|---|---|
| `node add` from 6 to 16 primaries at 100,000/s, which moved 7.3 GB in 64 s | 99,988 | 0 | 41 | 201 | 3,113 |
| Then the large run at 400,000/s and `--scale 20`, with one machine down in each site | 387,388 | 3.1% | 102 | 5,014 | 11,928 |

The second run misses its targets, and [stalled three times](measurements-of-version-4.md).
