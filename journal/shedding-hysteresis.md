# Leader shedding without flapping

## Problem

In the [large run](large-run.md), with every node near 80% busy, the six primaries shed 87, 55, 33, 0, 2 and 0 leaderships, and
each new leader was cold. [Shedding](hot-shard.md#3-shedding-leaderships) compared two averages of 400 ms. Equal nodes often differ
by the required 20 points for that long, and the leadership returned as soon as the difference had the other sign.

## Options

| Option | Verdict |
|---|---|
| A hold-down timer per shard | Not built. The new leader decides the return, so the timer would have to travel with the leadership. It also prevents no first move. |
| A longer average | Not built. A saturated node would wait seconds. |
| Compare the leader's lowest load of 1 s with the follower's highest of 5 s | Chosen. Noise widens the margin, the peak is also the hold-down, and no message changes. A load of 95% counts at once. |

Two smaller changes came with it. Any worker used to shed when the node's busiest was at 80%, although that hardly relieves
the busiest; now only a bottleneck does. And the target is the follower that keeps its caches warm, unless another is 20 points less busy.

## Result

The next large runs shed 3 leaderships in all, and 2 with a primary killed. They had CPU savings too, and the three changes
were not measured separately.

The cost: a burst on a follower blocks moves to it for 5 s. In the run with the kill, on slow machines, the p99 rose from 0.5
to 2.4 s over 10 s while almost nothing was shed. Whether a move would have helped is not known. A high quantile in place of the peak is the next thing to try.
