# Bound reads

## Problem

A strict read takes two sequential round trips inside the site: the epoch fetch, then the leadership confirmation.
[Provisional reads](hot-rows.md) removed both from the first read of an `Update`, and left the proof to the commit. But
the function could then see a stale snapshot, or a pending write that never committed. Its result was discarded, yet
P4 promises strictly serializable reads, and a function may log, send or crash on what it reads. Two verifiers had been
narrowed to tolerate this. The default must return only committed, current values, in every attempt.

## Options

| Option | Round trips | Verdict |
|---|---|---|
| Strict read | 2 | Correct. |
| Provisional read (commit `9555326` has it) | 0 | Stale and dirty values reach the function. |
| No epoch: wait for the undecided writes, read the latest state, confirm | 1 | Linearizable per shard, but not strictly serializable. See below. |
| The same, and later votes on those keys wait for a fresh epoch | 1 | Correct, but needs a table of recently read keys and a fetch by each worker. Not built. |
| **Fetch and confirm at the same time, and bind the read point to the leader** | 1 | Chosen. |

**Why the epoch is needed.** The first guess was that a confirmed read of the latest state needs no timestamp. Let W
take epoch 1 and be delayed, a snapshot Q take epoch 2, and X commit on shard B in epoch 3. R then reads shard A
without an epoch, and W votes there in epoch 1. Q sees W and not X. So X < R by real time, R < W, W < Q and Q < X:
a cycle. R's epoch is what pushes W above X.

**Why the two may overlap after all.** [The earlier argument](timestamps.md) is right that a read at epoch E can miss a
later leader's commit below E. But the read need not be placed at E. Let E0 be the newest epoch when the request
arrived. A round that begins after the arrival proves that every later leader fetches an epoch above E0, and such a
leader also votes above all that this leader has applied. This leader votes above E. So the values are the state at the
higher of the end of E0 and the newest version read, and that position agrees with real time. Nobody needs to know E0.
It works for one shard only, because two shards' positions could differ.

**What the timestamp is still good for.** If the same leader still leads after E was issued, nothing was missed and the
snapshot at E is exact. So the read point carries the leader's random token, which pending writes needed anyway.

- A commit is refused by any other leader. It needs no fetch of its own, so the vote floor and the fetch token are gone.
- A later read runs beside an empty read that only that leader answers. It costs no further round trip, and no value is
  read twice.
- The price is a retry for the transactions that are between their first read and their next step when a leader changes.
  `View` does not bind, so that its read point is exact and it is not rerun.

The gateway sends one notice per shard and fetch, and the read follows the fetch as before. A lost notice costs the
second round trip and nothing else. A `GetForUpdate` has both done while it is queued.

With it went the client's confirmation reads and their predictor, `SubmitRead`, and the leader's refusal after a stall.
A plain `Get` gained the saved round trip too.

## Does the simulator notice?

It checks every read, whatever becomes of its transaction. A bound read must be the state at one timestamp that is not
below any call that had finished before it, and at its own timestamp if a later read or a commit succeeded there.

At first, 2,000 seeds did not notice a leader that confirmed nothing, for bound reads or any other. A deposed leader's
gateway heard of the new leader at once, so hardly a read reached the old one. The fault "deposed leader" now drops those
announcements, and both broken rules fail within 150 seeds.
