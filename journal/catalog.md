# The catalog

## Problem

Durability, expiry, immutability, indexes and history are declared per key prefix. A leader needs the declarations at each vote, they
must agree with the rows in both sites and after every fork, and a prefix without one must pay nothing.

## Options

| Option | Result |
|---|---|
| In the control group's state | Rejected. It reaches the shards at different times and is not ordered with commits, so an index would need five states. A fork would keep declarations and drop their rows. |
| One row, which every commit reads | Rejected. Its shard would take part in every transaction. |
| One row per shard, all changed by one transaction that locks the prefix | Chosen. It is replicated, shipped, rolled back and refilled like any row, so failover needed no change. |

## Decisions

- **The range is locked and not validated (C12).** Validation would fail for as long as the prefix has writers. The change has the oldest priority, so it waits for them.
- **A new leader reads the row before it serves any request.** An earlier version (c87ea119) read it at the first vote. Durability needs it for queries and reads too,
  and one wait at the start replaced three. It is one lookup per election, which runs beside the epoch fetch that a vote needs anyway.
- **Nested prefixes may not share a setting.** With "the longest prefix wins", a policy on `customs/2027/` would end the immutability of `customs/`. With no nesting at all,
  durability for all keys would exclude every TTL. A key's rules are therefore the union of its prefixes' policies.
- **Gateways hold only a hint**, from the announcements of shard 0. No safety rule depends on it.
- **A change has a reserved ID**, so a lost one gets no entry in the reconciliation log, and is never replayed over a newer catalog. It waits for the standby, and the command warns if the lag limit is lifted.
- **A backup stores shard 0's row** in its manifest and its log. Only a manifest with a catalog has format 4, so an earlier binary refuses exactly the backups whose policies it would drop.
  A restore declares them after its last row, with `SetPolicy`, so that they are audited and none applies to the replay.

## Cost without a declaration

`commitcost`, 75,000 freight commits, with durability and load sampling: 25.1 allocations per commit before and after, of 11,718 and 11,761 bytes, and the same latency in virtual time.
Instructions were not counted. No test covers a request that arrives while a new leader reads the row from the disk.
