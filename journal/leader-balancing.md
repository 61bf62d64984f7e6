# Balancing leaders by the speed of their machines

## Problem

Three kills of the control leader at 150,000 commits/s had a worst second's p99 of 369, 477 and 590 ms. I expected a slow election of the
sequencer, but the logs show a new one 15 to 40 ms after the verdict. One of the five surviving machines was simply slower: with the
same 12 to 14 leaderships, its loops were busy for 45% of the time and the others' for 20 to 33%, and its mailboxes delayed a message three times as long.
[Shedding](shedding-hysteresis.md) starts at 80%, so it moved at most two leaderships.

## Options

| Option | Verdict |
|---|---|
| A lower threshold for shedding | Not built. It compares one node's minimum with another's peak, of the busiest actor, and those overlap at moderate loads. |
| Weights in the placement | Not built. The speed of a virtual machine changes within a minute, and each change would be a record of the control group. |
| Queueing delay as the signal | Not built. It is what matters, but a few long batches dominate its mean. |
| **The mean busy share of all loops over 2 s** | Chosen. A hot shard hardly moves it, so leaderships do not chase the hot set. |

A node with at least 20% sheds about one leadership in 1.6 s to followers whose share is lower by a factor of 1.4. It gets them back below a factor of 1.1.
One move changes that factor by about a tenth.
