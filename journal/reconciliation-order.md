# Applying lost transactions in order

## Problem

`reconcile apply --all` took its own writes for conflicts. After a failover that lost 6 s of `freight` at 3,000 commits/s,
with no write on the new primary at all, 4d6bfe6 refused 2,249 of 18,111 entries and advised `--overwrite`. That flag then
also repeated transactions guarded by `if-absent`, which their clients had already repeated.

## Recording conditions and reads

| Option | Verdict |
|---|---|
| A bit of the fingerprint | Gateways on both sides of the version raise would compute different fingerprints, which breaks C7 |
| A field of `kv.Commit` | Changes the encodings of log, delta, checkpoint and change batch |
| An odd last byte of the participant list | Chosen. Every encoding copies the list, and its readers take two bytes at a time |

Each shard records its own part, so the gateway is unchanged. A participant that was only read has a part too. The cost is one
byte per commit and shard; its CPU time was not measured.

## Telling an apply from a client's write

| Option | Verdict |
|---|---|
| Remember versions within one command | Wrong after an interruption, or with one ID per command |
| Compare a key's version with the marks of earlier entries | A scan of the whole log per request, and an `Add` hides a client's earlier write |
| A receipt row per key, with a version condition on the key | Serializes the `Add`s of a hot account |
| A receipt with the key's version and integer value | Chosen. An `Add` also adds to the receipt, so entries still commute, and a client's write in between shows as a difference |

Only the last was built. The one write that it misses lands between an apply's read and its commit, and leaves the value unchanged.

A wrong first idea was to write a receipt after an overwrite too. An unconditional entry would then make the key look unchanged
to a guarded entry behind it, and the double billing would be back. A key that a client has changed stays changed.

## Order

A request is one pass over the log, which remembers the keys of the entries that stay pending. `--all` pages through the log
and carries those keys itself, so the whole run is linear.

One run each, six nodes on three shared cores, 16 shards: 4d6bfe6 applied 15,862 of 18,111 entries in 6.6 s, and the new code
all of 18,188 in 6.9 s.

## Counting pending entries

Polling from every node would keep an idle site awake, and a scan makes each shard sort its delta. So the control leader counts once,
and again only while batches are merged, after a restore, or while the count is not zero.
