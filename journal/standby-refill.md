# Refilling the standby

## Problem

While the lag limit is lifted, the primary checkpoints past what the standby has. The standby then needs rows
instead of change batches: on every replica, once across the link, and without losing its promotable cut for
longer than necessary. A first copy and a lost standby disk are the same problem.

## Options

| Option | Verdict |
|---|---|
| Rebuild change batches from the primary's log on disk | Needs a second replay engine, and moves every version of a hot key. Not built. Instead the primary keeps unconfirmed commits in its delta for up to 5 minutes while memory allows, which serves short outages from the ordinary stream. |
| Send the rows as one large change batch | They arrive in key order with old versions, so no checkpoint can free memory until the last one. Only fits diffs that the delta could have held anyway. |
| Every standby replica fetches from the primary | A rejoining site has three replicas, so three times the bytes cross the link. |
| **The leader fetches; its followers copy from it** | Chosen. |

The leader stages the diff beside its base. When no shard is still fetching, it appends a refill record, which
makes every replica's base stale, and installs the diff at that log position. Followers then use the ordinary
in-site catch-up. A stale replica still votes but never checkpoints, so a restart derives the same state.

## Keeping a promotable cut

At first each shard fetched its diff at the primary's checkpoint, which differs from shard to shard. From the install until
all streams had passed the highest of those timestamps, the standby had no cut, and a primary that died then left no usable
copy. If the primary had checkpointed again meanwhile, that lasted for another whole transfer.

| Option | Verdict |
|---|---|
| Buffer the stream behind each staged diff | Fails in the case that matters, a transfer that outlasts the primary's delta. Not built. |
| Keep a hard-linked copy of the old base | Needs a restore record on every replica, and a cut that stands still. Not built. |
| **Fetch every diff as of one timestamp** | Chosen. The diffs alone then make a cut, for any number of rounds. |

The primary needed no new state: the timestamp rides on the stream's acknowledgments, which the leader already copies to
its followers, and each replica holds an ordinary pinned snapshot. If a pin is gone, the source serves its checkpoint and the
old window returns. Safety does not depend on any of it: each shard reports the lowest timestamp it can serve, and
promotion checks that on fenced shards.

Two cases were found by reading. A shard whose stream is intact, but whose backlog fills before the round's timestamp,
must fetch a diff too. And a promotion that starts between two shards' installs would cancel the second, so the two exclude each other.

`promote --dry-run`, polled every 50 ms after a 28 s outage at 6,000 commits/s with 256 MiB per node, one run each at a load average of 299:

| Version | Refused for | Needs the primary meanwhile |
|---|---|---|
| Each shard at its own checkpoint | 896 ms | Yes |
| One timestamp | 187 ms | No |

What remains is a standby node that crashes within the install, because staged diffs are not durable.

## Rows past a fork

A base that is past a fork has lost its transactions. Its changed rows are exported as incomplete entries before they are replaced.

They were first appended to the shard's log as lost batches, which live in memory until both sites hold their entries. That needs
the refill, which waited for the last row, so an hour of suspended writes would have exhausted the node. Now the collector pulls
them from the base a page at a time, and nothing is logged. The refill is then fetched as of a timestamp above the merge, so the
standby cannot be promoted at a cut that lacks the entries.
