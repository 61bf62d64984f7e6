# Proof of a common history

## Problem

The sites compared only timestamps and timeline IDs. A restored or reinitialized primary issues both again. Reproduced with
4d6bfe6 on `local up --shards 4 --standby-replicas 3`:

| Fault | `status --check` | Then |
|---|---|---|
| East wiped, initialized and suspended; west returns after 25 s | Passes | `switchover`: "no commit was lost". The new key is gone, and the reconciliation log is empty. |
| East's disks copied while paused, and put back | Passes | The sites differ for good. An election adds 2^24 epochs, so the epoch guard never fires. |
| The same, with restarts after the copy | Fails: fenced | `promote --force` claims "no commit is lost" from the restored fence. `verify` had not returned after 20 s. |
| Two of three disks overwritten in place | Passes | The sites differ for good. |

## Options

1. **A hash chain over commits.** It checks content, also after a process is resumed from a memory snapshot. Not built, for three reasons.
   The primary knows the hash only above its checkpoint, so a standby that needs a refill is "unknown", and every long suspension would end in
   a comparison of 6 TB. A mismatch does not say where the histories part, which the repair needs. And commits are applied out of timestamp
   order, so every replica would sort or sum them.
2. **One incarnation per site,** in the control group. It misses a rollback of one shard's majority, and `node recover`.
3. **Raft terms.** They repeat after a rollback, and the standby has its own.
4. **One random incarnation per shard leader.** Chosen. It has no cost per commit, gives the exact point of divergence, and reaches
   back 1,024 elections whatever the checkpoints do. It starts at the *resolved* timestamp, not the closed one, because an inherited prepare can be
   decided differently in the two histories. It misses a memory snapshot, which repeats the ID.

The first release ignores a change batch in a primary's log. An incarnation is logged in that form, so detection works before the
deployment version rises. Only the rollback record needs version 2.

For the repair, I first meant to lower the site's fork timestamp to the lowest common point. That would export commits of the other shards
that both sites have, and `apply` would repeat their `Add`s. So the site forks as before, and each standby shard then rolls back by itself.
Who yields follows from the fork: below it an operator has chosen, and above it the primary has lost something. This also covers a
promotion made before the sites have met.

## What each part contributes

Each was removed alone from `TestLostHistory` (`scripts/break-rules.sh '^H[0-9]'`).

| Without | Result |
|---|---|
| Random IDs | Replicas differ, seed 2 |
| Holding all streams until every shard is checked | A torn transaction, seed 1: a lagging standby shard is a prefix of both histories, and follows the new one |
| The list of inherited commits | A live transaction is also exported, seed 2 |
| The `diverged` flag of lost batches | The collector drops them as part of the timeline, seed 1 |
| The export of rows | Lost without an entry, seed 1 |
| The check in row diffs within a site | Replicas differ, seed 50; 30 seeds did not find it |

**Cost.** The work is per batch and acknowledgment. In CPU profiles of six nodes with 64 shards under `freight` at 4,000 commits/s, it took
0.28 s of 44.4 s in 20 s: 0.6%, or 0.014 cores. At a similar batch rate, that would be 0.1 µs per commit at 150,000/s; I did not measure it there.

**Times,** one run each on four shared cores. `status` named the divergence 0.3 s after two rolled-back nodes were up. With 64 shards and 20 s of
`freight` at 3,000/s lost, keeping the primary took 9 s until `verify` passed, and exported 101,063 entries, 79,784 of them rows or otherwise incomplete.
`verify` with a cut link returns within 20 s.

## Wrong guesses

- `node recover` was recognized by the incarnation after the common one. But an acknowledgment has only the standby's newest incarnation, which
  the survivor may never have seen. The simulator passed, and real processes fenced instead, because killing the survivor had caused elections. The rule
  now uses the primary's chain alone.
- Treating "unknown" as equal at version 1 brought the original fault back: a restored site with 4d6bfe6's data was fenced, rejoined, and was taken
  to agree. A timeline that follows lost history now requires proof at any version.
- With no common incarnation, exporting every row above the common timestamp means the whole database. A comparison by digests exports only the rows that differ.
- I took "outcome unknown" to make an entry inapplicable. With all of its parts it counted as committed, so a transaction that the primary may have too
  could be applied again. Only a test with a standby that had missed the upgrade showed it.
- The fence alone left a restored site serving outdated reads while the link was down. A node that knows its disk to be a copy now waits for the check.
  An ordinary restart cannot, because reads must survive a cut link.
- A promoted site can be restored to before the rejoin. The reconciliation entries are then themselves lost history, and are carried over.

The simulator also found an older fault, in 2 of 250 seeds: the order of `node recover` stays valid for 10 s, and a partition in that time
made the survivor re-form its groups a second time.
