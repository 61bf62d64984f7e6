# Proofs in place of guesses about lost history

**Problem.** [The third replica](rolled-back-majority.md) left seven known defects. Most had one cause: a rule took the absence of evidence for proof.

## A stale leader's verdict

A started node ships once every shard has accepted its standby's history. A paused leader of the lost history could supply that verdict.

| Option | Result |
|---|---|
| Believe a leader whose resolved timestamp rises (3a89f01) | No proof. It can rise from acknowledgments that were queued before the pause, and a leader that has paused its close records was exempt. The adoption of the cut and the switchover did not use the rule at all. |
| Confirm the leader's term | No proof. A rolled-back majority can be in a lower term, and then confirms it. |
| A nonce, answered after a commit | Proves the leader, but not the standby's position. If the standby has a prefix of both histories, all shards rightly accept it, and the stale leader then ships its own branch. |
| The same, and a restart of the stream | Correct, but every node start would add a round trip to the lag of all shards. |
| The same, and a compare-and-swap of a token in the standby | Chosen. Batches keep flowing during the swap. A leader uses a token only after a later commit. |

The cost is 10 bytes per batch and acknowledgment, one empty record per shard and node start, and one more round trip before a started node ships.
A challenge at every election of the control group also delayed each switchover by a round trip, so a new leader now issues one only for an unchecked process.
I first wanted the site's nonce to be the token. A stale control leader could then have reinstated one that a stale shard leader knows, so each leader draws its own.

Reading the result showed two more ways to a mixed cut. Each has a test that fails without its rule.

- A node that kept running can resolve a transaction with a rolled-back shard, and ship the other outcome. Holding all nodes at every start would raise the lag,
  so a node holds only while the heartbeats show that a shard's majority is unchecked. That relies on hearing both nodes, and is not a proof.
- A staged refill was not part of the acknowledged history.

## Unknown is not equal

Refusing a snapshot on the leader's side covers 1,024 elections but not a moved shard, whose leader does not count the rolled-back nodes as voters. The rule is now
on the side that loses data, and covers rebuilds, removals and snapshots alike: unless the leader provably has its last committed entry, a voter obeys only after most of its own voters
have given that entry up. A replica that was away for 1,024 elections therefore waits while another voter is down.

Two majorities fence the site. Exporting one of them inside the site would need a second implementation of the export, so an operator chooses.

Wrong guesses:

- Exempting the control group, which has no rows. Its two groups then issued different modes, and the promotion waited for good in 9 of 12 seeds. It now follows the
  same rule, may adopt the state of a split site, and raises the version at the promotion.
- Taking a shared term for a shared history. Terms leak through a node that is in both memberships, and both majorities then elect in the same term: 1 of 24 seeds.
  All term ends are now compared.

A start skips up to 2^30 terms instead of 2^14. The gaps of a recovery and between grants grew to 2^36 and 2^37. More would not fit one range of epochs.

## The other defects

| Defect | Cause | Fix |
|---|---|---|
| Seed 485 at 7b94172 | An inherited prepare committed above `inherited_up_to`, and batches omitted the list of inherited commits. | A batch names the inherited commits that it contains. |
| Seed 849 at 7b94172 | A rolled-back replica under an old ID had not replayed its log, and passed as empty. The other one was rebuilt, which left the control group without a majority. | Its last entry counts too. |
| Seed 91003086 at 5e34d3e | The mode names only the last fork. | A standby shard forks at the lowest that it has missed. |
| Seed 7 of `TestStandbyDiskLosses`, on a commit that was not kept | A leader served a stale voter only after a commit that needed this voter. | A voter's snapshot is compared by its position instead. |
| Checkpoints with different unlogged commits | A lower one differs too. A replay looks the same as a branch. | The base stores the incarnations that lead to it. After any other, a follower that differs from the leader copies its rows. |
| A vote below a pinned checkpoint | The leader's maximum came from the log alone. | It includes the checkpoint. |

Each of the four seeds passes at its own commit with the fix applied there.

## The wiped node

With the variation drawn for every site shape and without the 2 s, 4 of 200 runs stalled. In all four, one voter no longer existed and another had noticed its rollback,
so P10 forbids an election. That showed a gap in `node recover`: it required `--lost`, but those two nodes hold the only majority of other groups. It now runs without the flag, and so
does the simulated operator, only on that evidence.

Then 3 of 1,000 new runs stalled. In two, a restarted replica learned from the third node that the lost history had replaced it, and ignored the leader of its own majority. It now follows a
leader of a later term. In the third, one pause raised the collector's estimate of the fetch latency to a minute, so a lost fetch waited for two. The estimate now grows by steps.

Of the next 1,200, one stalled. A replica asked a returning leader about its last common entry, just before it applied the first divergent one. It marked its disk as suspect, and then waited for that leader, which
had yielded. It now asks again. My first fix missed that a pending write hides the commit index.

Of the next 1,400, two failed. One was the monitor, which had forgotten the epochs from which the paused node measured its lag. The other lost data: a checkpoint that went in steps for a pinned snapshot
continued to its old goal after a rollback, so one standby replica skipped the commits that were shipped again. Only a fork had ended the steps.

## Slow applies

The acceptance test counted a round that applied every entry as a failure, and so failed if that round took 2 minutes. With seed 92000402 on four shared cores, the
step took 18.5 s for over 10,000 entries. Still, a batch ended at the first entry that shared a key with it. With only that entry waiting, 2,000 entries on 16 keys took
0.64, 0.87 and 0.63 s instead of 1.03, 0.97 and 1.04 s, in alternating runs on a busy machine.

## What remains

- A node that kept running, and hears only one of a rolled-back majority's two nodes, can ship until the fence. [Marked votes](bugs/unheard-rollback-splits-standby.md) have since ended that.
- A verdict of the first release, or one without incarnations, is still believed without a challenge.
- A lost history that itself had a promotion or `node recover`, and also moved the shard, counts as an operator's decision against the rolled-back majority, which now [exports its commits](bugs/diverged-replica-exports-nothing.md).
