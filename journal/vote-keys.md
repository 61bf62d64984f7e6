# One key table per vote

## Problem

Votes, locks and their prefetching were 12% of the primary's CPU. A prepare's mutations were parsed about eight times on its leader, and each key was hashed for
the search for conflicts, the read barriers and the locks.

## Options

| Option | Result |
|---|---|
| **A key table per worker, filled once per attempt** | Chosen. It stays in the CPU cache and adds nothing to a transaction. A key that is read and overwritten takes one lock in place of two. |
| A key table in the message, from the gateway | Not built. The hash has a random seed per process, and the codec between gateway and leader is only 1.5% of the CPU. |
| A second vote path without `transaction`, for shards without waiters | Not built. Transactions, grants and locks are recycled already, so it would save only their initialization, and every rule of `tryVote` would need two callers. |
| No lock object for a key with one holder | Not built. All of `Acquire` and `Release` is 1.5%. |

## Measurement

Two runs of `internal/testing/commitcost` under Cachegrind, with 74,000 commits each, executed 13.52 and 13.40 billion instructions. That is 1,600 fewer per commit, or about 1%.

I had expected 7%. A parse and a hash of a short key cost about 15 ns, and the vote's time is in cache misses: the row's version, the row cache,
the Bloom filters of an absent row, and the outcome table.
