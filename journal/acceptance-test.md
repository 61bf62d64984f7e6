# Checking the promises from outside

## Problem

The simulator, the drills and their checkers were written together with the system, so they share its blind
spots. One had already shown: they did not look at the reads of an attempt that was retried, and those could be
uncommitted. A reviewer, a model that had written none of the code, listed the product's goals and the promises of
`docs/`, and wrote a workload and a checker without reading the existing ones.

## How to check an order

| Option | Assessment |
|---|---|
| Search for a linearization, as Porcupine does | Exponential in the concurrency. A stall leaves 57 calls open at once, on keys that transactions tie together. Not built. |
| Infer dependencies from appended lists, as Elle does | Needs no timestamps, but covers neither `Add` nor conditions, scans or the standby's prefix. Not built. |
| Take the reported timestamps as a proposed order, and verify it | Chosen. If the order explains every answer and agrees with real time, the history is strictly serializable wherever the timestamps came from. |

An unknown outcome has no timestamp, so every attempt writes a marker on each shard that it changes. The marker's
version in the final state, or its entry in the reconciliation log, supplies the timestamp.

Reads are not ordered by their read point but by the range of timestamps at which their result is the same. That is
the weakest correct condition, and it needed no change when bound reads replaced provisional ones during the work.

No check has a timing margin. "No acknowledgment without a majority" and "none past the lag limit" consider only
commits that were both sent and acknowledged inside the fault, so a slow machine can only make them check less. P3 is
the exception. The short run first allowed it 60 s, on the guess that 5 s would fail on a small or busy machine. Measured, its longest probe
took 0.35 to 0.79 s in ten runs on 2 cores, 0.55 s within `go test ./...` on 2 cores, and 0.43 s within it on 32, while other work kept
the load average at 60 to 120. It now enforces the 5 s.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A retried `Update` attempt read a value that never committed. | The first run, within 6 s. It was already known. | [Bound reads](bound-reads.md) |
| **`WaitForStandby` confirmed a commit that a forced failover had lost.** It took a bare timestamp, and the new timeline's are all higher. | Reading the documentation; then shown twice in one short run | It takes the `Result`, and the node checks the timeline history. |
| A read point without a timeline passed validation after a forced failover, although its snapshot was lost. The docs only warned. | Reading the caveats; not reproduced | It is refused. |
| **`init` on a replaced disk lost acknowledged commits.** The node got its old Raft IDs, and formed a majority with a lagging node. The site then fenced itself for good. The docs only warned. | `disk-of-witness` | An initialized replica counts as restored, and waits for all voters. The price is that a new deployment needs all replicas of a group for its first start. |
| **No snapshot could be opened any more**, and so no backup taken. One shard's refusal left the pin on all others for its TTL, and the client's retries kept every replica at its limit of 32. The cause is from reading the code. | A long run with 64 MiB of memory | The gateway releases a pin that failed. |
| **A standby never caught up after a suspension.** A shard with a full backlog changed its leader during a round of refills. The new one got no batch, so it knew no node to fetch from, and the other shards waited for it. | 1 of the 60 final runs; then 6 of 42 suspensions with that run's settings | A stream with a closed window opens with an empty batch. |
| A `Snapshot`'s reads and its renewal wrote the same field. | A long run under the race detector | Its reader is no longer written. |
| The error of an `Add` to a non-integer is a read, but an early prepare reported it without a fresh epoch. | The caveat that its author left; no wrong order was observed | The shard fetches an epoch first. |
| While checkpoints stood still, wall time samples took 26 MB per shard and day. | The list of limits in `review.md` | An idle shard keeps 1,024. |

## Left as it is

- While the standby is unreachable and nobody suspends it, close records grow the log by 265 KB/s on a node with 64
  shards. Closing less often would only divide that, and would delay snapshots and the fence of a promotion, which
  an operator needs exactly then. [Fixed later](memory-and-disk-bounds.md), like the next item.
- While a shard has no majority and the lag limit is lifted, the other shards cannot forget their refusals, and each
  retry adds one. Dropping requests instead would turn definite answers into unknown outcomes. Not measured.
- A damaged table stops the node instead of being repaired. With 64 damaged tables, an export still returned all
  6,000 rows correctly from the other replicas.
- An entry names the abandoned timeline, which after sibling promotions may have inherited the commit from the one that
  the client saw.
- A row diff starts over after 10 s without a response. One run did so for two minutes and timed out, with the race
  detector and a load average of 280 on 32 cores. No run without the race detector did, two with that seed among them.

## Can the test fail?

`TestDoctoredHistoriesFail` changes a correct history in one way for each check. For the whole test, binaries were
built with ten of the broken rules of `scripts/break-rules.sh`:

| Broken rule | Short run | One run of 60 s with node faults |
|---|---|---|
| Reads do not raise the maximum timestamp | P4 | |
| A late prepare has an old epoch | P4 | |
| The resolved timestamp passes undecided prepares | P1, P2, P4, P5, P8, P10 | |
| Replay repeats checkpointed mutations | P1, P2, P4, P10 | |
| A restored disk is trusted | The site never recovers | |
| A timeout aborts | Missed | P1, P2, P4, P5 |
| Every bound read returns pending writes | Missed | P4 |
| Decisions do not raise the maximum timestamp | Missed | P4 |
| Reads do not confirm the leadership | Missed | Missed |
| A checkpoint passes the confirmed cut | Missed | Not tried |

A node that is cut off loses the sequencer first, and refuses reads for that reason. A stale leader needs a fault of one
Raft group alone, which only the simulator can inject.

## Wrong guesses

| Observation | Guess | Cause |
|---|---|---|
| Commits were acknowledged with one intact node down and one log damaged. | A P1 violation | The test had damaged only the oldest segment, which the node no longer needed. It now damages all. |
| An entry was still pending after two minutes. | An incomplete entry after a double failover | Probably contention: entries on hot rows apply one at a time, behind the workload's locks. Eight runs of double failovers had no incomplete entry. The last entries are now applied without load. |
| Writes were refused for two minutes before a failover. | A stuck standby | The test's own retry had left a stream stopped. |
| `init` on every node of the primary | An empty primary that diverges from its standby | It fences itself when it hears the standby's cut, and [serves nothing until then](old-disks.md#init-on-every-node-of-the-primary). |

After the last fix, on `25b3684`, all 40 runs of `-run RandomFaults -parallel 10 -seeds 40 -first-seed 2020` passed, and so did
simulator seeds 1 to 20,000.

## Second check

A second reviewer, also a model, added four faults for the newer promises: `long-outage`, `reform-standby`, `switchover-in-outage` and
`failover-then-disk`. The first set of long runs, on `8cdd46d`, was stopped after 19 of 40 had ended, because nine hung.

| Observation | Cause | Action |
|---|---|---|
| **`promote --force` never returned**, and the fenced standby served nothing (`failover-damaged-standby`, 1 run). | A shard with two replicas had lost one, so its leader could not commit the new role. It used to re-form, which failed the promotion. Re-forming now needs the primary, and the link was cut. | The promotion fails after 30 s. `TestPromotionFailsIfShardHasNoMajorityAndPrimaryIsUnreachable` covers that; no later long run reached the timeout. |
| A promoted shard had no leader after a disk loss (`failover-then-disk`, 8 runs). | The promotion ends at two current voters of three, and losing one of those is the loss of a majority. | The guarantees now say so. The fault checks that no shard has a single voter, and empties the disk once there are three. |
| A rejoin moved more than P9's check allows (seed 4004: 16 shards, TLS). | Overhead that does not follow the missed bytes; see below. | **Open.** The limit is unchanged. |

The last is no regression. Ten such failovers with that seed's deployment moved 0.63 to 1.08 times the limit on `afd58d2`, and 0.62 to 1.07
times on `8cdd46d`. The worst rejoin of the long runs moved 1.17 MB for 0.30 MB missed, 1.27 times the limit. A copy would be 12 MB.

A temporary build then logged every message that crossed the link in seven such rejoins of 0.8 to 1.7 MB. The new primary's change
batches and the fetched lost commits were only 34-44% of the link's bytes. Another 0.3-0.8 MB were not message bodies at all, so
they are framing, TLS and reconnections. Where the old primary had stayed alive behind the cut, the restored link also delivered what had been
queued: 130-260 KB of its obsolete change batches, and over 100 KB more of beacons and acknowledgments than elsewhere. Neither is reduced yet.

On `554805c`, 39 of the 40 runs of `-run RandomFaults -parallel 14 -seeds 40 -first-seed 4000` passed, at load averages of up to 210 on 32 cores.
Seed 4004 failed that byte limit again, and nothing else. Simulator seeds 1 to 1,000 passed. `scripts/break-rules.sh` caught 26 of 26 on `8cdd46d`.

Those 40 runs had the form of `failover-then-disk` that waits for the third voter. That avoids the failure instead of fixing it,
so the wait is removed again. A promoted site now [waits for its third voter](failover.md#a-promotion-with-two-voters).
