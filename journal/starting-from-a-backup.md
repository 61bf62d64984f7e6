# Starting a deployment from a backup

## Problem

A restore commits every row. So each is logged, checkpointed and merged on every replica, and crosses the link to the standby: over 13 hours for 6 TB at 1 Gbit/s.

## Design

`init --from-backup` writes each of the node's shards straight into tables, with a checkpoint at the first log position. A backup's files are already sorted by shard and key, so nothing is merged.

| Question | Choice | Rejected |
|---|---|---|
| The rows' timestamp | 0.1, below every epoch, so the site's first state is the ordinary one | The backup's own needs an epoch floor, from which terms are derived too. Zero would let a new replica replay the log without the rows. |
| Proof that both sites have the same rows | A hash of the backup is each shard's first incarnation and the seed of its commit digest. | Without it, the standby compares all rows. |
| A node with another backup, or none | The handshake refuses it. | Within a Raft group nothing else would notice, because the logs are equal. |
| The log, the reconciliation entries and the wait for the standby | The seed includes the header of an unfinished restore, and `restore` resumes that without the base. | A second replay mechanism |
| An interruption | Pieces are committed in a staging directory, and the next run continues after the last key. | |

**Wrong guess.** I expected the control plane to need no change. But the standby had a cut of 0.1 before it had met the primary, which is the proof of a primary that was initialized again, so the primary fenced itself.
Many rules take a cut above zero for history. The control leader now reads a report at the seed's timestamp as zero, which left those rules alone.

## Results

One node with 8 shards and 1.7 GB of `freight` rows, from a local directory, on three cores of a machine with a load of 120:

| | Time | CPU of the command |
|---|---|---|
| `restore`, one run | 27.4 s | 7.5 s, plus the node's |
| `init --from-backup`, two runs | 3.2 and 3.0 s | 5.0 and 4.8 s |

That is 540 to 580 MB of rows, or about 270 MB of tables, per second. The codecs take about 40% of the CPU time, and the profile has no other hot spot. An object store and a full-size shard were not measured.

## Backups of tables

A backup of rows decodes, sends, decodes and compresses each row again. `backup --tables` streams the image that a full copy uses, from a follower where possible, once a checkpoint has stopped at the pin.

| Question | Choice | Rejected |
|---|---|---|
| The rows have the old deployment's versions | The manifest marks such a table, and its reads return the seed's version. Merges then write that. | Starting the epochs above them, as for rows. Rewriting each block costs as much as loading rows. |
| The tables have jobs, tombstones and other system keys | That range is dropped from the runs, which writes nothing. The restore adds what a backup of rows has. | |
| The images of two replicas differ | Each copy has a random name, and an index per shard selects one. | Resuming within an image: the source verifies only a stream from its start. |
| Reading the tables in the store as a source of rows, for `undo` and other shard counts | Not built. It would hold each shard's indexes and filters in memory. | |

**Wrong guess.** I first named the pin by timestamp and timeline, and no replica found it. The ID of the pin works. A client's timeline can be a continuation, which is the likely cause.

The same node, with the command on the same three cores and a load of 45 to 90. The disk wrote 980 MB/s with `dd oflag=direct`.

| | Time | CPU of the command | CPU of the node |
|---|---|---|---|
| `backup`, one run | 8.9 s | 15.0 s | 6.1 s |
| `backup --tables`, two runs | 6.5 and 3.1 s | 5.4 and 4.5 s | 2.7 and 1.6 s |
| `init --from-backup` of those, two runs | 1.5 s each | 2.5 and 2.4 s | |

So a restore writes 500 MB of tables a second, and a backup 120 to 250. Two thirds of the backup command's CPU time are the kernel's, for the socket and the page cache, and the first run followed a restart of the node.
Separate machines, an object store and the effect on the main job's latency were not measured.
