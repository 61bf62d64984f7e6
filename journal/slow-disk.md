# Handing over from a slow disk

## Problem

A leader applies only what its own log has made durable, so its disk is in every commit of its shards, and a
cross-shard transaction waits for the slowest participant. A follower's disk is not: the other two are a majority.
A node handed over only when one write took 500 ms. At 200 ms per write it kept a third of the shards and
perhaps the sequencer.

## How to measure a disk

| Option | Verdict |
|---|---|
| The age of the write in progress, once per heartbeat | Already there, but a 100 ms write sampled every 100 ms always shows the same age, which may be zero. |
| A probe write per heartbeat | Wakes an idle writer, and its completion is timed on the agent's loop, so CPU starvation would look like a slow disk. Not built. |
| The mean time per sync, from counters | One 300 ms checkpoint burst dominates a second's mean. Not built. |
| **The longest write seen at any tick of a heartbeat interval, and the median of ten intervals** | Chosen. No I/O, and a burst below half a second does not move it. Intervals without a write are left out, up to ten in a row, so a nearly idle disk keeps its verdict. |

## The verdict

- **Relative:** four times the median of the live peers, taking the higher of two. With two slow disks of three,
  every commit needs one of them, and a handover gains nothing. An absolute limit would drain every node of a
  shared disk at once.
- **At least 20 ms,** two ticks. Below that the samples say little, and a leader is not worth an election.
- **For a second.** When a shared disk turns slow, the nodes' medians cross the limit up to two intervals apart, and
  the first node would otherwise take itself for the only one.
- **Recovery at half the limit, and a hold time that doubles** from 3 s to 30 s. A disk that is slow for 3 s in
  every 11 s hands over three times and then stays drained. With a fixed 3 s it would do so in every cycle.

A heartbeat reports the median, or a stall in progress if that is over 125 ms. The first version always reported
the last interval's longest write too. Every small burst on a peer then restarted the second of waiting.

The old rule for a stall compared with the peers' write in progress, which is young a fifth of the time when all
writes take 600 ms. It now uses the same report and ratio.

A stall was first reported for 400 ms after its end. When all disks recover from writes of 800 ms, one node's last slow
write can end 800 ms after the others', and that node then drained: in 2 of 150 seeds. A stall is now reported for its
own duration longer, and none of the 150 fails.

## Measured

In the simulator, a node with 200 ms writes leads nothing within 3 s, wins no election in the next 10 s, and has
its groups back within 7 s of recovering. With 200 ms or 800 ms on all disks there is no election
(`TestSlowDiskHandsOverUntilItRecovers`, `TestSharedSlowDiskMovesNoLeader`).
