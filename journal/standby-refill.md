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

## What it does not do

The plan was to switch all shards in one control-group step, so that there is always a promotable cut. That
needs durable staged diffs on every replica, and stacked diffs when the first takes longer than the primary
can hold its delta. Here the standby has no cut from the install until all streams pass the highest refill
timestamp. Safety does not depend on the timing: each shard reports the lowest timestamp it can serve, and
promotion checks that on fenced shards.

A base that is past a fork has lost its transactions. Its rows above the fork are exported as incomplete
entries before they are replaced; deletes in that range leave no row and are not exported.
