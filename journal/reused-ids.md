# Reused transaction IDs

## Problem

Shards knew a transaction only by its ID, which an API caller chooses. A second request with a used ID got the first one's
answer from the shards that they shared, and was applied on its other shards. [The review](review.md) had stopped only the
case in which that put a commit below its vote. With 8% of the simulator's requests taking an earlier ID, 184 of 200 seeds failed.

## Options

Only the last was built.

| Design | Stored per commit and shard | Why not |
|---|---|---|
| Compare the participant lists | Nothing new in a prepare | Misses other values on the same shards. |
| Each shard hashes its own part | Nothing in the log | Two requests can agree on one shard and differ on two others, each of which holds a different one. Every vote is then yes. |
| The gateway derives the internal ID from the caller's ID and the request | Nothing | A `Resolve` with one changed byte would report "not committed" for a commit, without any error. The reconciliation log would not show the caller's ID. |
| Register each ID at a home shard | A record on one more shard | It would also catch reuse on disjoint shards, but makes almost every one-shard commit cross-shard. |
| **A fingerprint of the whole request, stored with each yes vote** | 8 bytes | Chosen (C7). |

The fingerprint is a 64-bit xxHash. It guards against mistakes only: a caller who can construct a collision can also write half
of a transaction directly.

## Cases

The first record of an ID on a shard never changes, so a yes for one request is already a replicated no for all others. A mismatch
therefore writes no record.

| Case | What happens |
|---|---|
| The first use is prepared or committed on a shared shard | The second gets a no vote there, and aborts on all of its shards. |
| The first use is aborted, or a query came first | The refusal holds for every request, so aborts store no fingerprint. |
| Two gateways race, and each wins a shard | Both abort. |
| The first use's vote is still in the log | The leader drops the other request, whose retransmission finds the applied vote. A list of waiting fingerprints would have needed a bound. |
| A decision reaches a shard that holds the other use | It is ignored. |
| Disjoint shards | Both commit, possibly at one timestamp. The reconciliation log would have merged them into one entry, so its key has the fingerprint. |
| Checkpoints, row diffs, the standby | The fingerprint is part of the commit and of the outcome, and goes where they go. |
| A message from before a fork | A rolled-back ID can be used again, so votes and decisions name their timeline. |

`Resolve` used to accept a request without its values. It now needs them, and reports a mismatch as an error: "not committed"
would make a caller that had stripped them repeat a commit. In return its participant list cannot be wrong. The gateway's second
kind of resolution, which could report but not decide, is gone, and so is the wrong "committed" for a `Resolve` that omitted a shard.

A wrong guess: that the Go client keeps its request until the reply. `Submit` kept only the keys, and now keeps the encoded request.

## Cost

Alternating runs before and after the change, on a machine that other tests shared.

| Measurement | Before | After |
|---|---|---|
| `BenchmarkFingerprint`, 800 bytes | | 0.40, 0.42, 0.44 µs |
| `gateway`: `BenchmarkCommit`, three shards | 4.58, 4.81, 4.69 µs | 5.30, 4.97, 4.82 µs |
| `shard`: `BenchmarkHotAccount`, four replicas | 7.4, 6.7, 7.8 µs | 7.7, 7.6, 6.8 µs |
| `bench --rate 10000 --duration 30s --scale 0.02` at a load average of 64 to 164: CPU per commit | 471, 625, 581 µs | 647, 935, 509 µs |
| The same: disk per commit | 6,066, 7,414, 7,319 B | 7,579, 7,886, 6,860 B |

The last two rows vary too much to show the change. By calculation, 8 bytes in four logs and four checkpoints, for 1.85 shards per
commit, add 120 B to 2,950 B, or 4%. An outcome takes 44 bytes of memory instead of 33. Variable-length epochs in the stored
outcomes would save about 45 B per commit, and were not built.

## Other wrong results of the API

Reading the API's caveats for similar holes found these.

| Request | Result before | Now |
|---|---|---|
| A commit without `read_point.timeline`, repeated after a forced failover had lost it | It committed again, and was in the reconciliation log too. After a switchover it could commit although `Resolve` had excluded that, because refusals are not shipped. | An ID below the timeline's first epoch is only resolved. |
| An `ADD` with `value`, a `PUT` with `minimum`, a `PRESENT` with `value` | The field was ignored. | Refused |
| `PUT /v1/keys/a//b` | Go's router redirected it, and a client that follows redirects wrote the key `a/b`. | Refused |
| `reconcile apply` with a transaction ID that two entries have | It applied the first. | Refused, with both entry IDs |

Two remain. A caller that asks for a bound read and then removes the binding from its read point cannot be recognized. And a lost
commit whose ID has the 48 bits that mark the reconciliation log's own transactions gets no entry.

## What the review added

- The first fix expired an old timeline's ID only for a request that named no timeline. One that named the new timeline committed
  again, and `reconcile apply` then added the lost copy. An ID now expires with its timeline in every case.
- The rule that a commit below the vote aborts had been removed as unreachable. A repeat after `node recover` reaches it, so it is back.
- "The standby has no cut" did not prove that it is empty: an unfinished first copy has rows and no cut. The beacon now says so itself.
