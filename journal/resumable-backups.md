# Backups that resume, and that several machines share

## Problem

A backup of 6 TB takes one machine about 12 hours. Four seconds of `503 SlowDown` or one `409` ended it, and a second run refused the location as not empty.
The library's ten attempts are at most a second apart, so the two-minute timeout covered only stalls.

## Retries

A wrapper of the store repeats each call for 10 minutes. Raising the library's count would not have covered a 409, a response that breaks off, or the middle of a listing.

- A network error is retried only once the server has answered, so a mistyped endpoint still fails at once.
- A listing starts again and skips what it has yielded. It cannot continue after the last name, because a page has its subdirectories after its objects.
- The continuous backup does not use the wrapper. It already retries for ever, and its alert needs to see each failure.

## Sharing and resuming

Both need the same two things: a later process must find the snapshot, and must learn what is stored.

| Option | Verdict |
|---|---|
| A job in the deployment, with a cursor per shard | A backup of the standby, or one with the role `read`, cannot write. |
| A progress object per shard | Objects are immutable, so each file would need a second one. |
| **The pin in a record, and each file's bounds and counts in its own header** | Chosen. A run lists the location, reads the headers, and scans on from each shard's last key. Completing a backup is the same step, since a complete shard has no further row. |

A file follows from its snapshot alone, so two processes that write it store the same bytes, and no lock is needed.
A new snapshot gets new names. With the old ones, a delayed upload could land after the cleanup, and a resumed run would adopt rows of the wrong timestamp.

The last part writes the manifest, unlike in a restore. A forgotten final step would otherwise leave no backup at all.

The cost is that an abandoned backup keeps its snapshot for 15 minutes instead of one.

## Pruning

Before it deletes a base, the continuous backup reads the next one whole. It now remembers which files it has read, and stops between files when the log needs a new base.
If that base fails, the read goes first again, because the store may be full.
