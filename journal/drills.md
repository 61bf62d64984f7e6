# Drills: checking real processes from the client's side

All runs shared one 32-core virtual machine with other work (load average 20 to 100), so times are upper
bounds and single runs unless a count is given.

## A checker that needs no timestamps

A history checker that sorts by the server's commit timestamps trusts the thing under test. Options:

| Option | Why not, or why |
|---|---|
| Porcupine on the whole history | Exponential in the concurrency, and transactions over several keys cannot be partitioned by key. |
| List appends with inferred version orders, as in Elle | Covers read-modify-write, but not `Add`, deletes or scans. |
| **Every object is a set of writer IDs** | Each read then orders itself against every write of the object: observed means before, otherwise after. One rule covers all operations. |

The work is in the encodings. A transfer adds 4^slot, so a balance lists its transfers and a double
application shows as the digit 2. A delete leaves a row that names the deleted row, so a lost delete shows as a
repeated writer. An object takes at most 30 writes, which keeps the edge count linear; a quarter of the
writes go to old objects, or nothing would touch rows on disk. Real-time order is a chain of one vertex per
completion. The graph grows in three steps (primary, standby reads, one vertex per fork), and the step that
closes a cycle names the promise.

Porcupine checks each group of objects again. A property test compares the two on random histories. It found
that the first Porcupine model accepted a read of half a transaction: one bit stood for both keys.

The Go client avoids unhealthy nodes so well that it never asks a deposed one. So one session per node uses the
plain gRPC API. This also gives `split-brain` its stale clients.

## Can the drills fail?

One rule was broken at a time, in 8 shards at 1,000 commits/s.

| Change | Drill | Caught by |
|---|---|---|
| T1: reuse the newest epoch | `kill-node` | P4, a two-step cycle with a real-time edge. `freight` saw nothing. |
| T2: a read does not raise `max_ts` | `kill-node` | P4 cycle, P2 partial final state |
| T3: commit at the first vote, not the highest | `kill-node` | `freight`: lost write, standby audit |
| A read does not wait for undecided writes | `kill-node` | P1, P2, P4 |
| Ranges are not validated | `kill-node` | P2, a row consumed twice |
| C1: a timeout aborts | `stalled-disk` | **Nothing.** The handover comes before the timeout. |
| The same | `stalled-all-disks`, added for this | `freight`: double application |
| No lag limit | `cut-link` | At first only a script timeout; now P6 |
| The cut follows shard 0 only | `forced-failover` | No promise: the rejoin timed out, which fails the drill |
| A fork drops every third lost batch | `forced-failover` | P8, incomplete entry |
| No leadership confirmation for reads | `pause-node`, `partial-partition` | **Nothing.** It needs a gateway with a fresh epoch that still routes to a deposed leader. `TestDeposedLeaderServesNoRead` covers the rule. |

`TestRollbackOfAllDisksIsDetected` keeps one such case in the test suite.

## Bugs found

No drill found a wrong answer or a lost commit in the unmodified code. All of these cost availability.

**1. A partial partition stopped the site for as long as it lasted.** Nodes 1 and 2 lost each other, and both
reached node 3. Each kept its leaderships with node 3's vote, so no election happened, but no gateway reached
all leaders and the control leader got no reports from node 2. Commits fell to 25% and, at the lag limit, to
zero. The simulator and `random` both injected this fault and passed, because they healed it before they
required progress. Now a node that reaches both ends tells one to withdraw: resolution 740-880 ms and no
failed transaction in six trials. Relaying through the third node would also cover one-replica shards, but
needs a second routing layer. `random` now requires progress during a single fault.

That lesson, faults that last, led to the next three.

**2. Removing a dead standby node never finished.** The removal waited for its one-replica shards to move, and
the new replicas waited to re-form until the silent node had left the site. A dead node that is being removed
now counts as lost, on a standby only. The refill then took 3.3 s.

**3. One node without the link would have stopped all writes**, because its leaders pin the cut. **4. One node
with a full disk would have refused the writes of a third of the shards.** Both were found by reading the
detector after bug 1, and were fixed before their drills first ran. Such a node now drains. The streams
resume 2.3 s after the cut, with the rate unchanged.

**5. A returning node hurt more than its death.** At 50,000 commits/s a kill cost about 200 ms, but the restart
stalled the site for 440-730 ms and failed 15,000-25,000 transactions, in six of six runs. First guess: its
writes saturate the shared disk. Wrong: the same happened on tmpfs. A profile of a healthy leader showed 20%
in `growslice` under the send queue's mutex, as 32 shards each read and queued 4 MB at once.

| Change | Longest stall | Failed transactions |
|---|---|---|
| None | 440-730 ms | 15,000-25,000 |
| Chunked send queue, and one 1 MB read at a time at 50 MB/s per worker (not measured apart) | 147-174 ms | 0 |
| The same, for a wiped node | | 18,000 |
| 13 MB/s per worker plus twice its write rate, for a wiped node | | 0 |

A fixed low rate would never catch up under large writes, hence the second term.

**6. A switchover failed about 1,000 transactions at 3,000 per second.** The new primary refused writes until
its first lag measurement, some 400 ms, and the refusals emptied the client's retry budget. Commits now wait
for that measurement: none fails at 50,000 per second.

**7. Every leader change added about 400 ms of lag.** The standby noticed the silence after 200 ms, and then
needed a round trip to subscribe again. Followers now keep a copy of the last acknowledgment, and a new leader
resumes at once. Highest lag in `kill-node`: 594, 602 and 597 ms before; 288, 592, 674, 296, 448 and 239 ms
after. The three high values came with stalls above 250 ms on the overloaded machine.

**8. A standby node with a corrupt log refused to start**, to protect the "only copy" of a shard that the
primary could refill. Found by random bit flips, in 4 of 8 seeds. The decision now waits for the site's role.

**9. A small `log_retention` was not honoured**, because segments grew to 64 MiB regardless.

**10. After a site failure the client's own process stalled.** At 50,000 commits/s some 65,000 calls wait for a
route. Two trials of `forced-failover-backlog` took 1.7 and 2.0 s to promote, although the site needed 13 ms
once the request arrived. Most trials did not show it. Promoting 1.5 s after the kill, as an operator would, did:

| Waiting calls | `promotion_ms` | Then, until `freight` resumes |
|---|---|---|
| Select on shared channels, and build their error under the pool's mutex | 48, 193, 82 | 1.4, 2.4, 1.0 s |
| The same without the mutex | 11,741, 1,576, 4,827 | 0.3, 0.2, 0.4 s |
| No mutex, and one channel each; the pool's tick checks contexts | 39, 38, 155, 45, 46 | 0.7, 0.5, 0.3, 0.7, 0.6 s |

The new topology had queued behind the waiters on the mutex. Removing the mutex alone made things worse: it had
been parking them, and they now fought over the runtime's channel locks, which block threads. That the two
slow trials had this cause is likely but not shown.

**11. The status said "no problems" one disk away from an outage.** `random` failed once in CI, with the end of
its output cut off. 79 runs with that and other seeds passed: a corruption took one random draw per log segment,
so the seed did not fix the later faults. With the segment counts forced to CI's, 2 of 64 runs hung. A wiped
node's shard replicas were voters again, but its control replica was still a learner, and the status listed only
shards. The drill took the site for healthy and damaged a second disk, as an operator who follows the runbook
could have. The status now lists lagging control replicas. Two narrower windows, found by reading, are closed too:
a voter whose promotion the others have not heard of, and one that still suspects its restored disk. After the
fix that schedule did not hang in 90 runs; five of them missed P3 while the shared disk was saturated, which led to 12.

**12. Slow disks made elections cancel each other.** At a load average of 450, with commits taking over a second,
the control group needed five terms and 7 s for one election. The campaign timeout started at 150 ms and doubled
per failed term, so each new term discarded votes that were still being written. It now starts when the
replica's own vote is durable, and includes that write's duration. With 400 ms writes the test needs one term
instead of three. My first version added each write's duration to the deadline; in simulator seed 575 the only
electable replica then never campaigned within the 40 s allowed.

**13. Transactions failed after a stall at 70% load.** See [admission](admission.md#a-backlog-is-not-an-overload).

## Mistakes in the drills themselves

- `corrupt-disk` flipped a bit in an old segment that nobody read. The check that the fault was noticed
  caught it.
- `orphaned-prepares` could not reach its count on a slow machine: the first held transaction pins the cut,
  and lag control, correctly, throttled the rest.
- `split-brain` with a lag limit of 4 s left under 3 s for the promotion, and showed nothing if that took longer.
- The test that rolls back all disks failed in 3 of 13 runs. An attempt that spanned the rollback made the history
  malformed, which hid the lost commits. Or the lost history had one more control term, and the client refused to
  read the standby below timestamps that it had seen. I first blamed the verifier's barrier for that.
- `full-disk` counted its own wait for a refused write as time in doubt.
- `crash-during-rejoin` counted link bytes only from the last restart, and reported 0.08 bytes per missed
  byte. Counted from the promotion it is 0.72.
- The checker took the reads of failed attempts as committed state. Provisional reads, added later, may
  return a write that never commits, so only committed operations count now. The `freight` verifier had the
  same assumption, and reported "phantom values" when a leader failed under overload. Before narrowing it, a
  traced run showed that all 28 such readers had been rejected and had written nothing.

## Repeated runs

`random` at the size of the test, after fix 11, mostly on tmpfs, at load averages of 100-450 on 32 cores: 199 seeds
in a row passed on one commit. Of about 970 runs in all, none hung or broke a safety check, and 18 missed P3's 5 s.
Ten of those came while the disk was saturated, before fix 12. The others came in four bursts, in which unrelated
clusters stalled too, or commits took over a second before the fault. Starvation is inferred from that; no idle machine was used.

## Open

- With 256 MiB per node at 8,000 commits/s, a promoted site refused writes to some shards as overloaded for
  about 2 s. A full memory budget is the likely cause.
- With commits taking over a second on a starved machine, drills miss P3's 5 s, and the Go client's tests of a hot
  row and of phantoms run out of their 30 s of retries. No safety check failed in such runs.
- On separate machines at 150,000 commits/s, a node that returned after 8 s stalled shards for 0.7-0.8 s when it
  took its leaderships back, and 149 transactions failed as throttled. Not diagnosed.

## Two relaxations that were undone

After failures on an overloaded machine, `split-brain` got a lag limit of 10 s instead of the tests' 4 s, and two runbooks
repeated a refused `switchover`, one of them also `verify`. Both made a test easier to pass, and both are reverted. In the strict
form each passed 6 of 6 runs on an otherwise idle machine. A machine that stalls for seconds can still fail them: the
promotion then ends after the old primary has stopped writing, or the lag is above the 1 s that a switchover allows.
A switchover that waits out a brief lag is not built.

## The watermark as a measure of P3

The drills take a watermark above a fresh timestamp as proof that no earlier transaction is in doubt. Since leaders
[pause unused close records](memory-and-disk-bounds.md), the watermark also stops some seconds after the link is cut. `switchover-broken-link`
measures 7 s after the cut, now that a switchover waits before it refuses, and hung in one of five runs of the suite. The
measurement now opens a snapshot after 1 s, which asks for a close record. That second counts against the unchanged limit of 5 s.
