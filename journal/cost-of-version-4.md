# What the safety rules of deployment version 4 cost the main job

**Question.** [Observers](observers.md), the [arbiter's lease](arbiter.md) and [digest vectors](missing-proofs.md) add messages beside the commit path, and each shard now asserts that it owns a key on that path.
Does `freight` still verify at the peak, and at what price?

**Method.** `plimsoll bench --workload freight --rate 150000 --duration 60s --timeout 5s` on a 32-core virtual machine that ran nothing else, alternately with cf0baf1d.
Each row lists three runs in order. All verified. "Host wait" is how long the virtual CPUs waited for the host's, in total.

| Commit | CPU per commit, µs | p99, ms | Lag p99, ms | Disk bytes per commit | Misses | Host wait, s |
|---|---|---|---|---|---|---|
| cf0baf1d | 143, 140, 144 | 500, 103, 303 | 725, 315, 635 | 2,706, 2,835, 2,754 | 2,179, 0, 322 | 315, 63, 34 |
| 44b36731 | 139, 145, 149 | 338, 145, 129 | 594, 455, 432 | 2,745, 2,866, 2,918 | 983, 67, 0 | 280, 47, 12 |
| cf0baf1d, on a second machine | 144, 140, 143 | 175, 334, 36 | 293, 578, 159 | 2,964, 2,919, 2,958 | 134, 0, 0 | 197, 90, 36 |
| 2a2d0c9f with `--witness`, on that one | 143, 144, 146 | 38, 43, 42 | 158, 167, 178 | 2,951, 2,948, 2,953 | 0, 0, 0 | 60, 60, 41 |
| cf0baf1d, for 40 s on a third machine | 143, 130, 128 | 111, 65, 71 | 383, 226, 243 | 2,894, 2,962, 2,869 | 0, 0, 0 | 8, 1, 1 |
| 357811f8, with outage logs, forwarding and the write planner, likewise | 135, 129, 131 | 75, 69, 165 | 276, 268, 451 | 2,954, 2,973, 2,919 | 0, 0, 0 | 2, 1, 1 |

**Result.** The median CPU per commit is 1.7% higher without a witness, 1.2% with one, and 0.7% at 357811f8. All are smaller than the spread of either version's runs.
The p99 of cf0baf1d alone ranges from 36 to 500 ms, so these runs show no change in latency or lag. No rule was timed by itself.
