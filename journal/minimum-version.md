# Running nothing below deployment version 3

**Problem.** Three known losses existed only because a node could still run at version 1 or 2: unchecked restored disks, a history
verdict without proof, and a removal that ignored the primary's leaders. About 80 branches in 58 files selected the old rules.
Most unit tests left the version unset, so they tested version 1, which no new deployment runs.

## Options

| Option | Verdict |
|---|---|
| Backport each rule | Impossible beside 4d6bfe6, whose messages [carry no proof](bugs/first-release-verdict.md). |
| An offline migration command | One more step and one more reader of every format. Nodes already read them all. |
| Read a lower stored version as 3, and refuse peers below 3 | Chosen. |

A node must refuse before it writes, or its old release could not return. No release names its deployment version in its handshake
reply, and an unfinalized cf0baf1d accepts version 3. But each accepts a binary of version 2 exactly if it runs below 3, so the node offers that handshake once.
A peer that is down then is refused later. An unfinalized cf0baf1d in the other site can instead follow the migrated site to version 3.

## Data without incarnations

The first plan was to let the standby of 4d6bfe6 compare rows. On real processes, that added more than 400 entries with unknown outcomes
to a log of 2, because the rollback before the comparison exports every commit above the checkpoint.

- Dropping those whose keys have later versions would hide real losses, and fails for deleted keys.
- A digest of all rows reads every table while writes wait.
- Chosen: the standby sends a sum over the random IDs of its last commits, and the primary compares its own in that range.
  Like an incarnation, that proves where the end of the history came from. A shard without a retained outcome still compares rows.

## Before the finalization

Version 3 has no arbiter record, so keeping its overrides would have replaced three "below version 3" losses with "below version 4" ones.
Refusing every promotion would make a failover depend on an upgrade. So only the steps that can start a second history are refused, and
`upgrade finalize --force` works in any role, which leaves a lone site a way to continue.

## Wrong guesses

- `Allows(V3)` also meant "the site's state has arrived" in a worker. Without it, a single site began an archive during its start.
- The stream accepted the last commits as a proof, and a refill's source did not. After an early finalization the standby needs a refill, because it has no digest, and it waited forever.
- A test of a slow row diff dropped three of four responses. With probes, it dropped every response that had a body.
