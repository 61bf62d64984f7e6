# Jobs of many transactions

## Problem

With `promote --force` during `restore` or `import`, the client moved to the new primary and the command exited with 0, although the
promotion had lost earlier batches. A second `restore` started from the first row, and its marker was a key among the users' keys.

## Options

| Option | Verdict |
|---|---|
| Fail if the timeline changes | Misses `node recover`, fails needlessly on a switchover, and cannot resume |
| Count the rows at the end | A second pass over 6 TB, and meaningless for an import beside other writers |
| A progress file on the operator's machine | Says what was acknowledged, not what has survived |
| A job runner inside the nodes | The input is on the operator's machine |
| A cursor row per shard, moved by each batch on a condition | Chosen. It is lost exactly when its batch is, whatever the cause, and batches stay on one shard |

The cursors alone were not enough. With the link cut, a short job finishes on the old primary within the lag limit, and is then lost.
So a job waits until the standby has it.

A restore reads eight files at once. With another shard count their rows interleave differently in each run, so a row count per shard
is no position. Each of eight loaders has a fixed sequence of files and its own cursors.

An import is named by a hash of its first MiB, because a pipe has no path. The cursors hold a hash of the rows, which catches a
later difference.

A position is opaque. A deletion by prefix can store its last key per shard, and a restore into a live deployment needs only another
precondition.

## Cost

`import` of 400,000 rows (43 MB) into one cluster of six nodes on three shared cores, alternating the two commands:
4d6bfe6 3.72, 3.01 and 3.00 s; with cursors and the wait 3.64, 3.18 and 2.90 s. That is within the noise.

## Other work of many transactions

| Work | Finding |
|---|---|
| `reconcile apply` and `dismiss` | Resumable through the marks, but could report success on a replaced primary. They now check for a promotion at the end |
| The reconciliation log of a backup | Written through the Admin API without a cursor, so the restore reads it back |
| Merging lost batches, sweeping tombstones | Already wait for the standby's cut |
| `backup`, `export` | One snapshot, which expires with its timeline |

## A wrong step

Accepting CR line endings with a stateless split function searched a long line again after each read. The package's tests took 131 s
instead of 0.5 s. The splitter now remembers how far it has searched.
