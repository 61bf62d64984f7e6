# A delayed report renewed the history lease after a rollback

**Found by** an independent tester (a model), on the history lease.

**How it showed.** Node 3 received messages 5 s late, while nodes 1 and 2 were rolled back and committed another value. About 24 of 72 feeds that then opened on node 3 delivered the lost commit.

**Cause.** The poll of an expired [history lease](diverged-replica-serves-reads.md) kept its nonce for as long as the process ticked, so a report from before the rollback renewed the lease after it.

**Fix.** A replica that is not the Raft leader ignores reports, and replaces its nonce, 1 s after it first sent that nonce.

**Cost.** A follower whose round trips all exceed 1 s does not regain an expired lease, and feeds use another replica. Single runs with `receive_delay_ms` showed no change in availability.
With 300 ms on every node, or 1,200 ms on one of three, writes, reads and feeds succeeded. With 450 or 600 ms on every node, or 1,200 ms on one of two running nodes, none did in 32 s, with or without the fix.

**What remains.** Two cases follow from the code, and neither was reproduced. In both, the rollback must take 1 s plus the delay.

- A leader accepts late reports, because a group on overloaded nodes could otherwise never serve again.
- Late heartbeats extend a lease that has not expired. One run that raised the delay to 5 s in steps of 100 ms passed.

[A limit on the nodes' round trips](late-heartbeats-renew-history-lease.md) has since closed both.

**Test.** The scenario `delayed-report-renews-history-lease`. It also passed with node 1 or 2 as the delayed node.
