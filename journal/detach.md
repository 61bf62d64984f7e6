# `site detach`

## Problem

`--allow-partial-transactions` let a site with a split transaction go on as the same deployment. Its standby then had to roll back to a history that no primary ever had whole, and [exported commits that were live](bugs/live-commit-exported-as-row.md).
Deleting the flag alone would have left data on disks that no command could read. A standby without a cut had that problem already.

## Options

| Option | Verdict |
|---|---|
| A procedure of the running site | It needs a control leader and a leader of each shard. Those are what is missing, and re-forming them is `node recover` with all of its refusals. |
| An offline dump to files | It reaches all data, but 6 TB must be written and imported again before a whole site can accept a write. |
| An offline command that talks to its peers | It needs a protocol, and all machines at once. |
| **An offline command, and a directory that the operator copies** | Chosen. With several machines it runs twice on each. |
| Keeping every replica that covers the cut | Their tails differ, so their lost batches would too. One replica per shard continues, and the site grows as after a promotion. |

Only the chosen design was built.

## Design

Each disk's replicas are replayed without Raft. A replay stops before a record that would invalidate the tables, and a `Recovery` record marks an uncommitted tail, as in `node recover`.
The common cut is the lowest timestamp up to which a chosen replica is complete, if no tables are past it. Later commits become lost batches, which the new deployment merges into its reconciliation log.

A rolled-back shard that has gone on resolves timestamps above the commits that it lacks. So each replica also reports checksums of its cross-shard commits, from its log and archive, in at most 4,096 buckets.
The cut ends before the first bucket that does not cancel. A site that is known to have lost history also needs every incarnation's start to lie in the compared range, or it is read-only.

No old file changes. The new bases start as hard links, and three renames exchange the two sets, so an interruption needs no undo log and the operator can go back.
The machine of the lowest node ID alone stores the plan, because two copies of the directory would otherwise become two deployments.

The result is writable if nothing else can write: all of the site's disks are converted, and there is no other site, or it has recorded that it refuses a promotion. Otherwise the override must say so.
The witness records nothing about it, so a silent other site needs the override, and [a stopped witness](bugs/detach-beside-arbiters.md).

## Wrong guesses

- Setting `has_started_shards` seemed right for shards with data. No shard then elected a leader, because its log looked like that of a repeated `init`.
- Listing the old timelines as ancestors would have labelled the entries for free. The collector then takes the exported prepares of a read-only site for live commits.
- Opening a base seemed to show that it is usable. An independent tester (a model) damaged 4 bytes, and every export then stopped the node. The inspection now reads all rows and prefers an intact replica.
  A shard without one is rebuilt from its readable rows, read-only: 9,902 of 10,000 in `detach-damaged-table`.

## Tests

`TestDetachedSites` detaches simulated disks and starts the result. Each row had 150 seeds, with no partial transaction in a writable deployment:

| Disks | Writable | Read-only |
|---|---|---|
| All of the primary, amid process and network faults | 150 | 0 |
| Some of the primary | 136 | 14 |
| All of the standby | 150 | 0 |
| Some of either site, amid all faults | 112 | 38 |
| Restored, of different ages | 126 | 24 |
| Single replicas that continued from different ages, until the fence | 30 | 120 |

The scenarios `detach-*` run it on processes: with TLS on separate directories and killed every 2 ms of its run, beside a running standby, and on the disks of 4d6bfe6 and cf0baf1d.

## Limits

Spooled pages of a second majority, and the commits of a replica that differs from the chosen one, are reported and stay in the old files. A staged refill is not used.
