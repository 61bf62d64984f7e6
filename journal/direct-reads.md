# Direct reads

## Problem

On separate machines at the peak, every sequential round trip cost a transaction 7 to 10 ms, queues included.

| Round trips | Read | `update_status` | `file_customs` | `book` | `settle` |
|---|---|---|---|---|---|
| With [bound reads](bound-reads.md) | 2 | 4 | 3 | 3 | 5 |
| With direct reads | 1 | 3 | 3 | 3 | 4 |
| And [prepares from the client](client-prepares.md) | 1 | 3 | 3 | 3 | 3 |

A bound read's second round trip does two things at once: it confirms the leader's term, and it fetches an epoch. Removing
either alone gains nothing. That is why a lease by itself would not have helped.

## The confirmation

The proof that a leader needs is that a majority had no higher term at some time after the read began. Nothing says that the
leader must collect it. The client already has a stream to every node, so it asks the followers while it asks the leader.

- A probe is one number in a batch, and serves all reads that began before it. The node echoes it from the stream's goroutine,
  with its replicas' terms only if they have changed. A request per read and follower would have doubled the requests.
- A worker publishes its terms before its batch's messages leave, so no vote is ahead of the table.
- With many idle streams a probe is a message of its own, and a read would cost three. A node therefore invites probes only
  on a busy stream, or if it has at most 32.

## The epoch

The epoch only serves to push later writes of the same keys above everything that finished before the read. So the read need
not wait for it, if those writes do. It leaves a barrier on its keys until the fetch has finished. The transaction's own commit
waits too, but its trip to the client and back takes longer than the fetch.

| Detail | Why |
|---|---|
| A waiting write stops further reads from extending the barrier | The hottest shipment is read 2,000 times a second. |
| No barrier on a row with a lock queue | Each owner would lose a round trip. |
| A second read first asks the leader for that fetch's epoch | The first one's timestamp is only a lower bound. A later epoch would be wrong, since writes may have passed by then. Reading the keys again instead would have made read-only transactions conflict. |
| A condition that fails on another shard waits for a fresh epoch | It is a read too. |

A wrong guess: that a key with an undecided write must take the slow path. The simulator did not notice when that rule was broken,
and it was right: the read waits for that write anyway.

With a rule broken, the simulator failed at seed 1 (no barrier), 6 (a later epoch), 12 (the commit does not wait) and 293 (no confirmation).

## The client collapsed twice

The first version kept the unconfirmed reads in one list, and scanned it with every response. At 150,000 commits/s, two of four runs
fell to about a tenth of that and never recovered. A list per follower had the same fault, because a receiver that is behind has both the longest
list and the most messages. The lists are now ordered by probe, so a report touches only the reads that it answers. A timeout
of 150 ms made it worse by repeating the reads, and now applies only if the follower is silent.

## Result

A temporary build switched every client between the designs by the wall clock, once or twice a second, so that all shared the same
machines and noise. The runs had 6 + 2 machines with TLS, and were verified. Figures are medians in ms. A design had only 6 to 14 s of
each run, so its p99 shows which stalls it met, and is left out.

| Commits/s | Design | All | Read | `update_status` | `settle` | `file_customs`, unaffected | Cores per primary |
|---|---|---|---|---|---|---|---|
| 150,000 | Bound | 37.1 | 17.4 | 37.9 | 49.4 | 27.5 | 3.58 |
| | **Direct** | 31.4 | 10.4 | 30.1 | 40.5 | 26.6 | 3.60 |
| 30,000 | Bound | 22.5 | 11.2 | 23.3 | 29.4 | 17.5 | 2.43 |
| | **Direct** | 19.8 | 6.3 | 19.2 | 25.0 | 17.4 | 2.46 |
| 150,000, an hour later | Bound | 45.1 | 23.0 | 44.8 | 65.5 | 32.8 | 3.74 |
| | **Direct** | 38.4 | 12.2 | 35.1 | 54.0 | 32.8 | 3.78 |
| The same, one primary down | Bound | 54.0 | 28.9 | 57.1 | 74.2 | 38.4 | |
| | **Direct** | 45.1 | 15.4 | 43.0 | 59.1 | 37.6 | |
| 30,000, an hour later | Bound | 25.0 | 13.3 | 26.2 | 33.8 | 19.5 | |
| | **Direct** | 21.0 | 6.9 | 20.1 | 27.0 | 18.8 | |

The two later runs at the peak had 4,185 and 7,819 misses. They included the prototype of [acknowledgments to the client](client-prepares.md),
and lacked the second fix above.

**Leases** (`078b501`) replace the probes by a lease of 200 ms, and keep the barrier. Reads took 10.3, 6.2, 11.8, 14.8 and 6.9 ms in the same runs,
which is at most 0.6 ms less. A lease trusts the clocks and delays every new leader by its length, so it is not even an option.

**One-shot commits** still wait for their epoch. Guessing it and checking afterwards would need the sequencer's verdict to be
durable, which costs the same round trip.
