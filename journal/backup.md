# Backup: logical rows through the public client

**Problem.** A backup must be one timestamp of all shards, taken under load from either site.

| Option | For | Against |
|---|---|---|
| Copy each shard's Pebble checkpoint (not built) | no decoding; restore by ingestion | tied to the storage format and the shard count; needs a new path off every node |
| Scan a pinned snapshot per shard (chosen) | needs only the `read` role; any shard count; the format is independent of storage | restore goes through Raft and ships to the standby; rows get new versions |

With 2,000,000 rows (550 MB) on an overloaded machine, a backup took 1.2 s and a restore 2.7 s. `export`, which merges
all shards in one stream, took 8.0 s. That is why a backup has one file per shard.

A restore cannot be atomic, so a marker key names the backup while it runs. That lets the same restore be repeated on
partial data, and makes any other restore, and any backup, refuse the deployment.

The test treats the restored deployment as a fork at the backup's timestamp and runs the benchmark's verifier on it:
every commit at or below the timestamp must be whole, and every later one absent. Its first run reported double
applications, because the verifier also compares each row's version with its commit timestamp. That one check cannot hold
after a restore, and `VerifyOptions.IsRestored` omits it.

## The reconciliation log belongs in a backup

Format version 1 held only the applications' keys, so a restore dropped the pending entries without a word.

| Option | Outcome |
|---|---|
| Refuse to back up while entries are pending | Rejected: that is when a backup is needed most. |
| Save `reconcile export` beside the rows | Rejected: it reads at another timestamp, so an entry could be pending in the file and applied in the rows, and nothing could apply it after a restore. |
| Scan the log's system keys in the same snapshot, and load them through an admin call | Chosen, as version 2. An apply and its mark are one transaction, so the snapshot has both or neither. |

Restored rows have new versions, so the old fork timestamp would compare arbitrarily with them. It is reset to
zero, which makes every existing key count as changed.
