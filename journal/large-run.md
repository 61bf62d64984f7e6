# The large run

## Problem

Every earlier figure at 150,000 commits/s was from data that fits in memory. With `--scale 28`, 14 GB per node and
`budgets.memory = "4GiB"`, 4d6bfe6 committed 141,545 a second at a p50 of 297 ms and a p99 of 5.6 s, with 5.6% misses.

All runs here are on 6 primary, 2 standby and 2 generator 8-core virtual machines with TLS and 120 ms between the sites.
The machines differ between groups of runs, and each row is a single run.

## First step: no misses

[Pins on disk](pinned-snapshots.md), the [reserve](memory-reserve.md) and the [row cache](row-cache.md), still on Pebble's
levels, with the page cache limited by a file on tmpfs. In 100 s with the audit running there was no miss. The median second had a
p50 of 68 ms and a p99 of 174 ms, and the worst a p99 of 619 ms. The final verification was skipped.

The worst seconds came every 10 s, when the hot set moves, and I took them for cold accounts. They were the generator's:
it computed the weights of 2.8 million accounts at the first draw of each phase, and stopped for 300 ms. It now computes them a phase
ahead, with the same draws. 4d6bfe6's figures include that stall.
