# Bounds on memory and disk during long outages and overload

Earlier reviews left four things that grew, or were repeated, without a bound. The first two share a cause: the log
and the outcomes shrink only when the cut or the watermark advances.

## Close records

With the standby down and not suspended, writes are refused, but every leader still replicated a close record every
80 ms. Each log write is padded to 4 KiB, and no checkpoint can release any of it. The same happened while one shard
without a majority held the watermark back.

| Option | Verdict |
|---|---|
| Checkpoints that pass empty intervals | Rejected on paper. Segments are deleted oldest first, so one unconfirmed commit keeps all later ones. |
| Close less often | Only divides the rate, and delays snapshots and fences |
| No close records without a subscribed standby | Rejected on paper. It misses a standby with one node down, whose other shards still subscribe, and the stalled watermark. |
| A window: at most 128 close records since the cut last moved | Chosen |

The window cannot deadlock on the cut, because every shard's last close records are above it. A returning standby
therefore moves the cut with what the log already has, which reopens the window one round trip later. While the limit is
lifted, the watermark takes the cut's place. A vote, a change of the site's state and a running procedure also
reopen it. A snapshot gets the single record that it waits for.

My first version missed one consumer, and an existing test found it: a refill that must start above the merged lost
rows asks for a timestamp that no cut will reach first. To look for others I ran 1,500 simulator seeds with a window of
2, and all passed. The first vote after a pause waits for a close record, because those date the commits that a failover loses.

On a local cluster with 64 shards, from 48 to 68 s after the standby was killed, a node wrote 2.7 MB of log before the
change and 0 bytes after it. The first commit came 1.0 and 0.9 s after the standby's restart. These are single runs.

It missed a second consumer too. `status` names the shard that is furthest behind the others, and paused shards stop at different
timestamps. From 6 s into a one-way cut of the link, it called one of them "slow to close timestamps", and likewise when one standby
shard had stalled. A report now says that its shard is paused, which rules it out. That alone would have left a standby whose
acknowledgments are lost without a cause, or blaming a shard as "slow to receive". So each beacon also says whether its sender hears the
other site (`TestStatusNamesCauseOfLongOutage`).

## Outcomes

A shard forgets an outcome only below the watermark. With one shard down and the limit lifted, the others fill their
deltas and refuse writes. Each refusal is a log record and an outcome (C1), so every retry took more memory.

Dropping those requests would turn definite refusals into unknown outcomes, and an unrecorded no vote is followed by a
query, which records one. So the refusal moved to the gateway, where it costs nothing: a leader's announcement
says that its worker is full. Outcomes now count against the worker's budget. At half of it, transactions without mutations
are refused too, since failed conditions and empty commits also leave outcomes. `Resolve` is never refused (C5),
but a client sends one only for a reply that it lost.

With two of five nodes killed and 24 clients retrying writes, a node's log grew by 3.3 MB a second before the change.
After it, the log grew by 0.1 MB in the 21 s after the deltas had filled, and the outcomes stayed at 0.65 MB.

I checked the other state that waits for a checkpoint or the horizon:

| State | Bound |
|---|---|
| Checkpoint marks | 64 per replica. Their outcome journals had no bound, and now count as outcomes. |
| Wall times of close records | 1,024 after the last commit, and now the window |
| A standby's backlog, log and wall times while the cut stands still | The backlog's budget closes the stream |
| Lag samples, waiters for a timestamp, waiters for a lock | 4,096, 10,000 and 50,000 |

## Resident memory

An overloaded node with 1,000 connections had exceeded a budget of 768 MiB by 43%. I reproduced that on 8 shared cores:

```sh
plimsoll local up --dir D --memory 768MiB --profiling
plimsoll bench --dir D --workload freight-heavy --scale 0.1 --rate 20000 --warm-up 5s --duration 35s --timeout 5s
```

The primary nodes reached 1,180 MiB, and 1,280 MiB at scale 0.25. Deltas and row caches were within their budgets. The rest was:

| Part | MiB |
|---|---|
| Garbage: the collector's goal is at least 1.25 times the live heap | About 200 |
| Applied log entries, 1 MiB per replica, and the frames that they alias | 170 |
| Outside the Go heap: the block cache of 77 MiB, the executable, and probably the C allocator's fragmentation | 175 |
| Socket buffers and queues of frames | 60 |
| Outcomes | 27 |

No single account could have covered these, and the next one would be missed again. So the node measures its resident
memory and live heap, subtracts what the workers account for, and shrinks their row caches and deltas by any shortage.

| Step | Peak of the three primary nodes, MiB | Commits/s |
|---|---|---|
| Before | About 1,150 to 1,180 | 6,500 |
| Shrink by the Go runtime's own figures | 785 to 844 | 3,000 |
| Also scale the log cache and the requests in flight with the budget | 836 to 888 | 4,500 |
| Measure resident memory instead, and follow peaks more than troughs (55 s) | 767 to 779 | 3,500 |
| Today, with the borrowing described below (55 s) | 770 to 811 | 3,800 |

These are single runs on a busy machine. The second step freed memory for the deltas, and showed that I had taken the
block cache's nominal size for its real one. The rate falls because this load is bound by the delta's budget: it used
to run on memory that the node did not have. `GOMEMLIMIT` was no option, since it cannot free live data and only makes
the collector run continuously.

My first division took the shortage from the row cache's budget before the deltas', whatever those used. On machines with
2 GiB and 22 GB of data, the cache then stayed at its minimum of 90 MB, with 1.6 GB resident and 250 MB of deltas. It now borrows what
the deltas leave. That was checked in a unit test, and not on those machines.

Not bounded by this: the workers keep a minimum, and gRPC buffers up to 16 MiB of unread requests per connection.

## Full copies

A copy into an empty base was staged in temporary files. A restart of either node, or 10 s without progress, discarded up to hours of work.

| Option | Verdict |
|---|---|
| Keep the staged tables with a manifest, and continue at their last key | Rejected on paper. The source's snapshot is gone, and the fixes for the prefix overlap those tables, so they cannot be ingested together. |
| Copy into a second base, and rename it | Rejected on paper. Every refill of a small shard would create a second database, and both engines need a crash-safe swap. |
| Commit pieces to the base itself, and hide them | Chosen |

A marker in the base's metadata makes the store see it as empty. The next import compares range digests as for any
base, so nothing has to be known about where the pieces came from. A checkpoint deletes them first, unless it is at timestamp zero. My first version missed that
exception, so a new standby shard, which checkpoints its metadata every minute, still started over.

With two shards and `SIGKILL` after 306 MiB, a primary node fetched 45 MiB more, and a standby node the same after 301 MiB.
`verify` found all replicas equal. 1,200 simulator seeds pass with pieces of one byte.
