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
| The mean busy share of all loops (`2340e50`) | Built, and wrong. A node that I confined to four cores had the *least* busy loops, because they waited for a core between batches. It went from 13 leaderships to 17. |
| **The mean wait in the mailboxes** | Chosen. It was two to six times as long on the slow machines of every run that I compared. A geometric mean over 5 s keeps one pause from dominating it. |

A node sheds about one leadership in 1.6 s to followers whose wait is shorter by a factor of 1.8, and gets them back below a factor of 1.2.

## Result

A temporary build switched balancing on and off every 30 s, in two unverified runs at 150,000 commits/s on 6 + 2 machines with one down. The first still averaged over 2 s.
Each figure is the median second of a period's last 15 s, in ms.

| Run | | p50 | p99 |
|---|---|---|---|
| 1 | Off | 28.7, 29.6, 29.3 | 67, 65, 71 |
| | On | 28.4, 24.7, 26.5, 28.2 | 56, 58, 65, 65 |
| 2 | Off | 26.5, 26.8, 31.7, 25.6 | 52, 54, 70, 56 |
| | On | 25.7, 26.6, 27.9, 23.2 | 49, 60, 68, 48 |

That is about a tenth in the first run, and within the noise in the second. The slow machine remains a follower, and with one node down it is some shards' only one.

## The cost of a move

Two of the four periods with balancing had a lag of 460 and 544 ms, against at most 217 without. On 48 machines, with about three moves a second, `ss` showed why: a new leader's
stream starts on an idle connection, which had been limited by its receive window for 784 ms. Packing the shards onto fewer connections would keep them warm, but a lossy link needs many.
So for its first 1.5 s, a connection's batches are also sent on one that is already in use and not catching up.
The second run had that change, and a lag of at most 245 ms with balancing and 219 without. It was not tried on 48 machines.
