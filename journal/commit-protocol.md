# Commit protocol

## Problem

35% of 150,000 commits/s touch two to five shards, and a coordinator may die with 50,000 of them prepared.
The protocol must not split a transaction, must not block on a dead coordinator, and has about 130 µs of CPU
per commit for everything.

## Options

None of the alternatives was built; the counts are read off their protocols.

| Design | Replicated writes before the reply | After the coordinator dies |
|---|---|---|
| Coordinator record (MongoDB: participant list, prepares, decision) | 3 in sequence | The record's shard elects a leader and resumes |
| Parallel commits with a staging record (CockroachDB) | 1 round, one more shard involved | Wait for the record's heartbeats to expire, about 5 s, then check each write |
| Async commit with a primary lock (TiKV) | 1 round | Each reader resolves the locks it meets |
| Epoch-wide commit (COCO) | 1 round per epoch of about 10 ms | One failed node aborts the epoch everywhere |
| Speculative commit (Mako) | 0 | Cascading aborts; replies before replication are not acceptable here |
| **Every participant replicates its vote (Paxos Commit)** | 1 round | Nothing to recover: any node reads the votes |

The last has the fewest records (a vote and a decision per participant) and no coordinator state at all.

## Decisions made while building it

**Prepares are repeated, not resolved.** The first plan allowed sending a request again only after a definite
"not proposed", and resolved everything else, which aborts every transaction in flight at a leader change.
But the first record per ID in log order wins anyway, and a new leader applies its whole log before it votes.
So a repeated prepare either finds the first vote or is the first. The gateway now repeats the same message
until it has an answer, "not leader" needs no precise meaning, and a graceful handover fails nothing.

**All locks of a shard at once.** Taking locks one by one needs queues per key, rollback of partial grants
and deadlock handling inside a shard. Here a transaction that finds a conflict waits for that holder with no
lock, and then starts over. Only transactions that have voted hold locks. It follows that a one-shard
transaction may always wait, and that anyone may wait for a one-shard holder, for a holder whose decision is
in the log, and for one inherited from an earlier leader. Wait-die is left for the remaining case. The
cost is that a large transaction can lose to a stream of small ones, which the advisory locks address.

**Advisory locks also hold back blind writers.** If they only queued other `GetForUpdate` callers, a stream
of `Add`s would fail the owner's validation forever.

**Every no vote is replicated,** one-shard ones too. That costs a 25-byte record per conflict, and makes a
failed condition a confirmed read without a second mechanism.

**Outcomes are partitioned by the ID's epoch.** 30 s of outcomes is about 130,000 per shard at the peak. One
map would need an expiry scan; generations by insertion time would need a probe per generation for every new
ID. Buckets by epoch need one probe, in a small recent table, and expire whole. Writing all outcomes with every
checkpoint would be about 3 MB per shard against 6 MB of rows, so each checkpoint stores only the new ones.

**Replay starts at a mark.** The plan was a replay index at or before every undecided record, with the state as
of that index, which needs a past state for an arbitrary index. Instead a replica takes a mark every second:
its small protocol state, including the undecided prepares themselves, and the highest timestamp so far. A
checkpoint is always at a mark's timestamp. An old prepare then cannot pin the log.

**Long snapshots do not wait for a checkpoint.** They hold a Pebble snapshot and the delta's append-only
segments. A wrong guess: that the timestamp could name the snapshot. Two clients that share an epoch fetch
get the same timestamp, and one's release would have dropped the other's snapshot, so pins carry an ID.

## One request at two gateways

[Early prepares](latency.md#sequential-round-trips) need one vote above a fresh epoch. Each gateway chose its own node's shard
for that, since the fetch then overlaps the remote prepares. With the same request at two gateways, each sent the other's late
shard an early prepare, and no vote was fresh. On running processes, 576 of 1,000 such commits were ordered before a commit that
had been acknowledged before they were sent; now none is (`go test ./internal/testing/e2e -run TwoGateways -duplicate-rounds 1000`).

The simulator had only repeated a request after its first call had ended. With 15% of all requests sent to other gateways at
the same time, 1 of 200 seeds failed.

| Option | Verdict |
|---|---|
| No early prepare without a condition | Safe, but a blind cross-shard commit takes a round trip more. |
| Record in each vote whether it is fresh | A new record format, and a resolver that finds only stale votes would have to abort a transaction with all yes votes. |
| The lowest shard is late | Safe, but usually remote, which loses the overlap. |
| **The shard of the first mutation is late** | Chosen. It is part of the fingerprint, and the client already sends the commit to its leader. |

A gateway of the first release still chooses by its routes, so beside it any fixed choice is wrong. A new gateway therefore sends no
blind commit early until it has finished a fetch at version 2. Commits with a condition or bound always had a fixed choice.

The other things that a gateway decides alone were checked too. Admission and the expiry of an ID can only refuse, and a refusal that
binds other gateways is replicated. A read's notice and fetch belong to one call. A duplicated lock or pin lasts until it expires.
What a caller could not know was whether one copy's error binds the others; `Error.aborted` now says so.
