# Pinned snapshots on disk

## Problem

A pin held a view of the base and every delta segment of its moment. When checkpoints dropped those segments, the pin
kept 300 to 700 MiB of them on a node at the peak, and that was subtracted from the deltas' budget. The audit of the
large run pins a snapshot, as a backup does, and the run went from 0.8% misses to 8.9% when it started.

A pin also lived only in one process. One restart of a leader expired it, a replica that moved took it along into
deletion, and a `read` token could hold all 32 pins for a day. A backup of 6 TB takes hours and would rarely have finished.

## Where the old rows live

| Option | Verdict |
|---|---|
| Undo rows: each checkpoint saves the previous value of the keys that it changes | Rejected on paper. It needs a lookup per changed key on every replica, about 6 per commit, where the leaders do 0.8. |
| Versioned keys in the base while a pin exists | Rejected on paper. Every lookup pays for it, and old versions need a second write to go away. |
| Write the pin's part of the delta to a side file | Rejected on paper. It writes half a checkpoint again per pin, and needs a second table format and reader. |
| Keep pins in memory only, and let a restarted replica fetch the snapshot from a peer by a row diff | Rejected on paper. After four hours that is 56 million keys per shard, and a standby with one replica has no peer. |
| **End a checkpoint at exactly the pinned timestamp, and keep its tables** | Chosen |

Until that checkpoint a pin needs nothing that the delta does not hold anyway. It only has to let go of what earlier
checkpoints have stored, so each of them rebases it. A pin that ends within 5 s therefore costs nothing, and a longer one
costs one more table per replica. The price is disk space: whole tables stay, not only overwritten rows.

## What I got wrong

I first planned the extra step inside the storage package, as a batch without metadata. That is unsafe across a fork.
After a crash the base would have rows of the new timeline and the protocol state of the old one, the replay would skip
the commits that the fork must export, and the base would be declared stale. So each step is an ordinary checkpoint with
the newest mark at or below it, and is allowed only if no fork follows that mark.

That rule then refused a pin after a crash, because a replay takes no marks. A replica now takes one at every change of timeline.
If there is none, as with 64 marks waiting, the pin keeps its segments as before and they count as `retained`.

Pins keyed by timestamp alone were also wrong: two timelines can have the same one. The name in the base includes the timeline.

## Restarts and moves

| Option | Verdict |
|---|---|
| A registry in the control group | Rejected on paper. Every pin and release would be a new site state for all nodes. |
| A record in each shard's log | Rejected on paper. A new replica could not honour it anyway. |
| **Each worker stores its pins in the log's metadata** | Chosen. A renewal writes nothing, since a restart grants the whole TTL again. |
| Ship the pinned tables with a moving replica | Not built. It could double the bytes of a move. |
| **The old replica keeps its base until the pin ends** | Chosen. A gateway whose leader lacks the snapshot asks the other replicas, and then the other nodes. |

So a snapshot is lost only with the last disk that held one of its shards. If no live node has the rows but one
has the pin, and a node is down, the read is unavailable and not expired, so the client waits for the restart.

## Result

`plimsoll drill pinned-snapshots` holds 26 pins with no retained memory, and reads two of them unchanged after a restart of
each node, two added nodes and a crash of all. The effect on the large run is in [large-run.md](large-run.md).
