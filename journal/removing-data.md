# Removing data, and recording who did it

## `delete --prefix`

A range tombstone would delete any amount in one commit. It was rejected on paper: locks, the delta, change batches, row diffs, reconciliation entries and the change feed all work on keys,
and a lost range deletion could not be listed or applied. So it is a [job](jobs.md) of one-shard transactions of up to 1,000 keys, with each shard's last key as its position.

On two cores shared by six nodes and the command, a million rows of 111 bytes took 7.9 s, once. The scans also move the values, which a key-only scan would save.

## `reconcile purge`

Deleting a settled entry whole is unsafe. The old primary can rejoin later with the same commit, the merge would write the entry again without its mark, and it could be applied twice.
Purging only once no site can have lost batches would need a proof about disks that are absent. So the mark stays, which is 80 bytes without user data, and `list` hides it.

## The audit log

| Where | Why not |
|---|---|
| System keys | A standby or a fenced site cannot commit, and those get `promote` and `rejoin`. A forced promotion would lose the newest records. |
| The control group's log | `node recover` runs without its quorum, and the records would travel in every snapshot. |
| The node's log alone | Nothing could list it, and its retention is not ours. |
| **A synced file per node, and the node's log** | Chosen. It works in every state, but goes with the disk. |

The records come from a wrapper around the whole `Admin` service with a list of exceptions, so a new method is recorded by default. Jobs use only `KeyValue`. Looking for their keys
in every commit would cost the main path, and anyone who may write could delete the same rows without a job. So the CLI reports them. That lets the role `read` write records, which
is why each role rotates its own files.
