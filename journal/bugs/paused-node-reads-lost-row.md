# A paused node of a replaced primary answered at an earlier read point

**Found by** an independent tester (a model), on fixes to the links.

**Symptom.** A shard's leader was paused during a forced promotion over a working link. After the new primary's first commit, it got a `Get` with an earlier read point that was not pinned. It resumed, and returned a row that the promotion had lost. `Begin` with such a read point succeeded too.

**Cause.** A promotion did not wait for the lease of a drained fence, which proves only that a majority of each shard has stopped. Every kind of call therefore needed its own proof from after its arrival,
and [three](read-point-after-fence.md) [earlier](deposed-leader-repeats-vote.md) [fixes](repeat-joins-commit-after-fence.md) had each added one.

**Fix.** One rule covers all calls. A call that needs the lease starts only if it arrived within 250 ms of the sending of a fetch that showed no fence. Otherwise it waits for the next fetch.
A promotion waits 500 ms for a site that has fenced itself or rejoined, or for the rest of the lease if that is shorter. The rule also covers a node that has been removed, or has missed the enrollment of a witness.
It replaces the marking of repeated votes and joined calls, which is deleted. No message has changed.

| Rejected on paper | Why |
|---|---|
| Skip the wait only if every node has confirmed the fence | One dead node, the usual reason for such a promotion, would delay writes by a whole lease. Removed nodes would need a rule of their own. |
| A fetch in every call | It adds a round trip to each later read of a transaction. |

**Cost.** A forced promotion over a working link refuses writes for 500 ms more. A gateway fetches every 80 ms, so its calls normally do not wait.
While the control group has no leader, later reads and commits of running transactions now wait for it too. If a fetch takes over about 170 ms, a call can wait for one more.

**Tests.** The scenario `paused-node-misses-fence`, `TestNodeThatMissedFenceRefusesEarlierReadPoint` in `sim`, `missedfence_test.go` in `gateway`, and `leasewait_test.go` in `failover`, with six mutants.
