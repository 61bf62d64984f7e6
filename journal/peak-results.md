# The peak, after the changes to scheduling and the request path

The entries on [thread preemption](thread-preemption.md), [the request path](request-path.md), [hot rows](hot-rows.md), [balancing leaders](leader-balancing.md) and
[cold lookups](cold-lookups.md) give each change's own figure. This one has their sum. All runs were verified. The generator now starts its transactions
every 0.4 ms in place of every 1 ms, which favours the new figures by an estimated 0.3 ms.

## One primary down, against 4d6bfe6

150,000 commits/s for 5 minutes. Each set of 6 + 2 machines ran 4d6bfe6 and then 3266c87.

| | Set 1 | Set 2 | Set 3 |
|---|---|---|---|
| p50, before and after | 38, 22 | 35, 23 | 45, 29 |
| p99 | 134, 49.7 | 150, 57 | 146, 68 |
| p99.9 | 334, 79 | 471, 91 | 475, 107 |
| Floor's p99 | 29, 23 | 26, 29 | 29, 31 |
| Lag p99 | 319, 232 | 414, 233 | 399, 264 |
| Misses | 1,653, 0 | 237, 0 | 2,260, 0 |

The p99 is 2.0 to 2.2 times the floor's on all three, so the machines decide whether it is below 50 ms.

## One machine, against b3ff392

`plimsoll bench --rate 150000 --duration 60s --timeout 5s`, alternately with b1fe6c9.

| Version | Commits/s | p99 | µs per commit | CPUs waiting for the host |
|---|---|---|---|---|
| b3ff392 | 89,944; 111,481; 115,599 | Over 5 s | 252; 222; 225 | 321; 87; 4 s |
| b1fe6c9 | 150,017; 150,005; 149,987 | 222; 23; 28 ms | 131; 130; 126 | 558; 6; 3 s |

## What failed

- **The first of two runs on 48 machines** (3652fbc). All 36 primaries named one standby node as slow to receive, and throttled writes at a lag of up to 5.6 s.
  The standbys used about one core each. The second run, on the same machines, had nothing of the kind. Why that node was slow is unknown.
- **The third large run** (3266c87) ended in its initial load, with `load shard 51: throttled: a shard is overloaded`. The nodes had reported standby backlog and overload
  from the load's first seconds. Four other loads of that size finished. Both generators kept advancing, so probably one batch was refused on every attempt of its 30 s while others took the freed memory. Refused large commits keep no position.
- **The large run's ratio got no better,** although its p99 fell from 158 to 69 and 76 ms under a full load of compactions. The in-memory p99 fell as much, from 87 to 37 ms.
