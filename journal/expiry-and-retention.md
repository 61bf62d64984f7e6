# Expiry and immutable periods

## Problem

Tracking events must go after 45 days, and customs records must stay for five years. An application had to scan and delete the former itself,
and one range delete with an ordinary token could remove the latter.

Both need the age of a row. A row has only its version, which is no wall time, and wall clocks are advisory everywhere else in the system.

## Dating rows

Nothing is stored per row. While some policy needs ages, the node that leads the shard of `\xff\xffclock/{}` commits a **clock sample** every 2 s.
It has a timestamp, and three readings that were taken after that timestamp had been issued:

| Reading | Advances by | Used for |
|---|---|---|
| Uptime | Only what a monotonic clock has measured. A node that takes over counts from when it first read the last sample. | Immutable periods |
| Age | Uptime, plus a gap of less than a day between two samplers, if at least two wall clocks agree on it before and after, and the new sampler's monotonic clock does not [refute it](bugs/fast-standby-clocks-expire-rows.md) | TTLs from the last write |
| Trusted time | Age. It is never above the site's clock, follows that through a step of up to 1 s, and is raised to it by `policy confirm-clock` or the first such TTL. | TTLs from a JSON time |

A **horizon** for a period is the timestamp of the last sample that is at least that old. Every row at or below it is older. A row above it counts as young,
so rows from before the first sample count from that sample. Samples are keyed by age, so a horizon takes one reverse scan, and one more per outage for uptime.
After a day they are thinned to one per 10 minutes, which is 53,000 rows a year.

A horizon is a fact about a timeline, so it needs no replication. Each node finds them itself and passes them to its shard workers. Until it has, after a start or a
failover, every row is young.

| Option | Why not |
|---|---|
| A deadline row and a queue row per row | Six mutations per row instead of two, and an immutable prefix would still need a clock at the vote. |
| Wall times in the samples, with a pause after a jump of a day | A step of 23 hours, or several, shortens both kinds of period. After a failover to a site of one node, its clock alone decides. |
| Only uptime | Every outage would delay TTLs by its length, and those from a JSON time for ever. |
| One row with all samples, thinned geometrically | 470 entries cover five years at 3%, but that is 57 days of error, against a promise of one. |
| Sampling without a policy | A new TTL would know the age of existing rows. But every deployment would commit for ever, and no shard could pause its close records. |
| Horizons in a row of each shard | 512 commits a second on 1,024 shards, to save the second after a start. |

**Reads of the past** need a time to resolve to a timestamp as `restore --to` does, by the 20 ms of the close records. That is the same table: a sample gets the feed's
`(timestamp, time)` pairs since its predecessor as one more field, and thinning starts after the longest history. The pairs name commits, and the three readings bound ages,
so a wrong clock can misdate a commit without ending any period early.

## Expiry

**Invariant: expiry deletes a row only in a transaction that has read it as due, under the catalog that is current at its commit.**

Each node passes over the prefix on the shards that it leads, every sixth of the TTL and at least every 12 hours. The shard's scan job applies the filter, so only the keys of due rows move.
They are deleted in one-shard commits of up to 1,000, with the keys as reads and a condition on the catalog row's version. A conflict halves the batch, and a single key that conflicts is left to the next pass.
A pass that lasts over 10 s stores its position and start with its deletes, so a new leader continues it.

A node runs one pass at a time, and up to eight as the oldest waiting one approaches its deadline. So expiry takes the least share of the machine that keeps the promise.

## Immutable periods

**Invariant: no shard votes yes on a mutation of an existing row above the horizon of its immutable period.**

The leader checks that in the derivation step of its vote, after conditions and `Add`s. Every writer passes through it. The step waits for any unapplied write to the key, because `Put`s may otherwise vote behind a
pending write (C6) and `Add`s beside each other. A refusal is a value failure that follows all others (C9). So the repeat of an idempotent transaction still gets the failed condition
of its idempotency key from another shard, and a stale read is still retried.

The error is `PERMISSION_DENIED` with `immutable` set, which older clients already treat as final.

## Measurements

`go test -tags slow ./internal/testing/e2e -run '^$' -bench Expiry -benchtime 1x` expires events of 128 bytes that lie among five or six times as many others. Three primary nodes and one standby node shared
two cores of a busy machine. The CPU time is that of both sites until 30 s after the last delete, less their idle use. Each line is one run.

| Shards, due rows | TTL from | CPU per row | Rows/s | Idle cores |
|---|---|---|---|---|
| 64, 500,000 | the last write | 10.5 µs | 139,000 | 0.60 |
| 64, 500,000 | a JSON time, validating every row | 18.0 µs | 108,000 | 0.56 |
| 8, 1,000,000 | the last write | 9.8 µs | 188,000 | 0.42 |
| 8, 1,000,000 | a JSON time, validating only candidates | 15.0 µs | 138,000 | 0.43 |

The idle use is about twice the work, so a figure may be wrong by a few microseconds. The target is a tenth of a `freight` commit of 36b4e663. That is 13 µs by its published 130 µs at the peak
on a quiet machine, which the JSON time misses, and 64 µs by the 638 µs that it took on these two cores at 3,000 commits/s. Expiry has not run beside the peak load.

Strict parsing takes 0.8 µs per row. So the filter first searches for the text of the field's name, and parses only a row whose single candidate has passed. The two JSON lines differ in their
shard count too, so they do not isolate that gain.

Wrong guesses:

- A pass could start after a restart before the first search for horizons, find nothing, and wait 12 hours. It now waits for current horizons.
- The first test of a lengthened TTL passed without the condition on the catalog, because no row was due when a stale pass ran. Its mutant showed that.
- The first sweep looked states up by the wrong timeline ID, and checked 89 of 100 seeds against no expiry. It now fails a seed in which no period ends.
- One seed then expired a row an hour early. Its fault had made two of three clocks wrong during a restart of the whole site, which is the stated limit. The fault now keeps to one machine per site.
- A confirmation was first a counter, after which the next sampler took its site's time. It is now the confirmed time itself, so a clock that goes wrong later gains nothing from it.

## Interactions

| Event | Expiry | Immutable period |
|---|---|---|
| A coordinator dies | A batch is on one shard, so it commits whole or not at all. The next leader's node continues. | The refusal is an abort record. A prepared insert blocks the overwrite until it is resolved. |
| `Resolve`, or a repeated commit | Batches are never repeated: an unknown outcome leads to a new scan. | The repeat of a committed insert finds its outcome before any check. A refused commit resolves as aborted. |
| A switchover | Catalog, samples and cursors are rows. The new primary continues. | The same. Rows are young until its nodes have read the samples. |
| A forced failover | Lost deletes have reserved IDs and get no entry. Their rows return, and expire again. Expiry pauses while deletions are recorded. | The rollback applies no vote, so it is exempt. Horizons of the old timeline are discarded. |
| `reconcile apply` | No expiry leaves a tombstone that would block it. An applied row has a new age. | An entry that overwrites a young row is refused with the key, and stays pending. |
| Backup and `restore` | The log has ordinary deletes. Samples are not copied, and ages start again. Expiry pauses while a restore is unfinished. | Policies are declared after the replay. A target that already has an immutable period is refused. |
| `undo` | It also reverts the expiries in its window. Those rows have a new age, or the same JSON time. | It is refused with the key. |
| `import` | Rows count from the import, or from their JSON time. | New keys load. An existing young key is refused. |
| A range delete | A batch that overlaps it conflicts. | It is refused with the first young key of a shard, and deletes nothing. |
| One wrong clock | The median ignores it. With two clocks the earlier counts, and with one no gap or step does. | No wall clock is read. |
| All clocks step forward | Ages ignore it. JSON times wait for `policy confirm-clock`. A sampler that has just started takes a step under a day for downtime. | No wall clock is read. |
| A rolling upgrade | Policies are refused below deployment version 6, and nothing runs without one. | The same. |
| A changed policy | A batch from before the change fails its condition. | The change locks the prefix (C12). |
| Durability | Batches under such a prefix wait for the standby. | A refusal has written nothing. |
| Each other | The filter has the immutable horizon of every overlapping prefix. | The vote checks expiry's deletes too. |
| Indexes and history | The deletes pass through the derivation step. | A refused write derives nothing. |
| Feeds | They deliver ordinary deletes, and neither samples nor cursors. | |
| Low disk space | Deletes and one cursor row are admitted. Horizons advance without new samples. | |
