# A standby node's restart at the peak

## Problem

At 150,000 commits/s on 6 + 2 machines, a standby node that was down for 5 s took the lag to 8.2 s. Writes are refused from 8 s,
and the worst second had a p99 of 885 ms. Temporary log lines timed each step after the new process had started:

| Step | Before | After |
|---|---|---|
| Open the log, and read the 240 MB above the checkpoints | 0.9 s | 0.8 to 1.1 s |
| Elect the sole voters | 0.2 s | 0.2 s |
| Until the first batch of a shard | 1.5 s for the one shard that I timed | 0.13 to 0.5 s for all |
| Streams that restarted because of a gap | 8 of 32 | 0 |

## Attempts

Each row adds to the previous one. One run per set-up with `SIGKILL`, not verified. Set-up B had slower machines.

| Change | Highest lag, A | B |
|---|---|---|
| None | | 10.9 s |
| Redials, handshakes during recovery, no fallback for large messages, one apply slice per batch of events, small first batches, 25 MB/s per stream | 7.7, 7.9 s | 7.5 s |
| Apply slices of 32 KiB in place of 512 | 8.1 s | 8.1 s |
| A slow start for streams, and frames of 16 KiB between the sites | 6.9 s | 7.6 s |

The changes within a row were not measured apart.

- **Connections.** The control connection and then each data connection took three round trips. Only the primary knows that the load is heavy, so it keeps dialing for 30 s,
  and the node answers the other site's handshakes while it reads its log.
- **Reordering.** A stream's first 512 KiB used the shared connection while its own was dialed. Later batches overtook them, and the gap restarted the stream.
- **Frames.** Small first batches gained nothing, because the transport put 256 KiB of them into one frame, and a new connection carried about 130 KB per round trip.
  The last shards were another second late. Each sender queued its whole window, and some shards share a connection.
- **The primaries' tail.** A sender compressed 4 MiB in one tick of a worker. It now builds 256 KiB per tick.

## Result

Verified runs of 29 to 34 s on three set-ups, with the log lines still in. No write was refused for lag or backlog after the warm-up.

| Signal | Set-up | Highest lag | p99 of the run | Misses |
|---|---|---|---|---|
| `SIGKILL` | A | 6.97 s | 56 ms | 0 |
| `SIGKILL` | B | 7.14 s | 123 ms | 51 |
| `SIGKILL` | C | 7.43 s | 206 ms | 273 |
| `SIGTERM` | A | 7.08 s | 52 ms | 0 |
| `SIGTERM` | B | 7.15 s | 184 ms | 708 |
| `SIGTERM` | C | 6.97 s | 74 ms | 0 |

In the first row, the seconds of the catch-up had a p99 of 49 and 55 ms, and the ten before them 38 to 64 ms. In the last, one second had 101 ms.
In its second run, B had such latencies and misses before the signal too.

## Wrong guesses

- That applying the replayed backlog delayed the streams. Smaller slices did not lower the lag. They stay, because a slice had blocked a worker for up to 200 ms.
- That admission should follow the confirmed cut instead of the visible one. Their highest ages differed by at most 110 ms, so the rule is unchanged.

## What remains

Reading the log is now the largest step, and grows with the checkpoint interval. It makes about 25,000 small reads by my estimate; reading whole segments ahead was not tried.
The slow start and the wait for a connection have a cost: after the restart of its nodes, a rejoin took 3.3 s instead of 2.6 s, in one run each on shared cores.
