# Timestamps

## Problem

The standby's cut is "all commits up to T". That is a prefix of the commit order only if timestamps follow
both dependencies and real time, also between shards that share no key.

## Options

None of the alternatives was built.

| Source | Why not, or why |
|---|---|
| Hybrid logical clocks (CockroachDB, YugabyteDB) | Real-time order needs a bound on clock skew. A clock jump gives a wrong answer or stops the node. |
| Bounded clocks with commit wait (Spanner, Slogger) | Needs time hardware, and adds the bound to each commit. |
| One version per commit from a sequencer (FoundationDB, TiKV's oracle) | A second round trip at commit, with locks held. |
| A ticking epoch read at commit (Chardonnay, Silo) | A linearizable read waits for the next tick, about 10 ms. |
| **An epoch at the start, a counter from the shards** | One batched round trip before any lock is taken. The sequencer's load depends on the number of nodes, not of transactions. |

An operation that begins after a commit was acknowledged gets a higher epoch, because a vote never leaves
the highest issued epoch: the counter does not carry.

## Decisions made while building it

**One fetcher per node.** With one per shard worker, six nodes of eight workers at 2,000 fetches/s to three
control replicas would be about 300,000 messages/s. The gateway fetches for all, and workers ask it.

**The fetch and the leadership check cannot overlap.** It would save a round trip on every read. But if the
check finishes first, a new leader can be elected, take an epoch and commit before the read's epoch is
issued; the old leader then misses a commit below the read. The check must begin after the epoch is issued.
What is safe: one check serves every later read at or below the timestamp it was requested for, and a read at
or below the resolved timestamp needs none. Later we found that they can overlap on one shard, if the read does not
claim its epoch as its position: see [bound reads](bound-reads.md).

**A term query instead of `ReadIndex`.** The leader tracks its own undecided writes, so it needs no index, only
"no majority has a higher term". The query bypasses the Raft library and the disk.

**Ages come from local samples.** "5 s behind" and "30 s old" could be read from epochs derived from the wall
clock, but a clock jump would then expire snapshots or outcomes early. Each replica instead remembers when, on
its monotonic clock, it saw a timestamp.
