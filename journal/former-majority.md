# A reverted former majority that denies a commit

## Problem

A shard moves off two nodes. Their disks are reverted to before the move, and [no observer notices](observers.md). They elect a leader of the old group,
which has no record of a transaction that the current group has committed since. It logs an abort, and `Resolve` or a repeated commit reports that.

`TestShardThatMovedInALostHistoryKeepsBothMajorities` showed it with seed 130264 at bf50dbfc, and seeds 120228 and 120256 at c57cea32.

## The part that was a bug

The first verdict, that no protocol could avoid those answers, was wrong. The answering node was connected to the intact ones again.
It led the old control group, and a primary's control leader adopts no state that its group has not committed. So its gateway kept the old placement, even after the node had received the new one.

| Option | Result |
|---|---|
| Take no abort before `StateConfirmed` | Not built. After a restart, resolution would need the control group, against P3. A partition also confirms the old state. |
| Adopt the state | Not built. The old group lacks the epochs that were reserved since. |
| **Pass the state's version to the gateway, which takes no vote while a peer has a later one** | Chosen. The rule ends when the node's own state reaches that version, or the peer falls silent. Without a revert, it affects only a deposed control leader during a move. |

## The part that no protocol can fix

**Claim.** No protocol keeps all three of these, if disks can be reverted in place:

- (a) A shard moves off dead nodes and commits without them.
- (b) Restarted nodes with a majority of a shard's replicas decide its transactions while a set S of other processes stays silent.
- (c) `Resolve` never denies an acknowledged commit.

S is any set that can complete (a) alone.

**Proof.** At time t, A, B and C hold the shard, and a client has the ID of a transaction x that it has not sent. B and C are outside S.
From t, all messages from S to processes outside it are lost, except to B and C until they crash. So are those from B and C to the others outside S, until they restart.

- Run 1: B crashes and is replaced by D, and then C by E, all within S, by (a). B and C get their disks of time t, and start at t'. A, D and E then acknowledge x.
- Run 2: B and C crash at t, and S is destroyed. B and C start at t' with intact disks. The request for x is lost.

In both runs, `Resolve(x)` then reaches B, from a caller that has not seen the acknowledgment. Every process outside S has the same disk, clock and received messages in both runs, so B answers alike.
In run 2 it must answer by (b), and x has not committed, so it reports an abort. In run 1 that violates (c).
Committing x at B instead does not help: give x a condition that is false at t, and that an earlier commit in run 1 makes true.

The proof assumes that no counter of B's or C's machine outlives the revert. A lease does not help, because whoever renews it in run 2 does so in run 1.

**Where (b) is required.** Only waiting for S avoids the answer, and in run 2 that wait never ends. So the default is to wait, and (b) holds in two cases:

- The operator passes `--allow-unreported-loss`, or gives up S with `node recover`. The statement is true in run 2, where it is the only way to continue, and false in run 1.
- Most observers approve, which P3 requires of a site with a dead minority. None of them may have a stamp from after t, so each was reverted too, or cut off since t.
  Waiting for more of them only shrinks S. Waiting for all lets one dead node block every restart.

A second model read this proof and could not refute it.

**What the proof does not cover.** It ends at the first message from S. A node that has passed its observers stops denying only when it receives the newer state, after one exchange of heartbeats.
Until the fence, an intact gateway also takes the votes of a reverted node that still hosts the shard. That is known only from reading. Closing both needs a placement version in every message.

## Tests

`TestFormerMajorityDeniesCommitOnlyWithoutEvidence` reverts both disks and passes a false override. One reachable node of the site, the standby or the witness prevents the denial, and so does a newer state that arrives after the start.
With none of them it is run 1, and the test requires the denial, which shows that the other cases can fail.
The first version gave every case a standby. A node without that standby's lease denies nothing, so the test passed without the fix. Those cases now have a single site.

The checker's `isUninformedFormerMajority` excuses an abort only from a node whose revert was hidden, for a transaction on a shard that has left such a majority, and only until a state with another placement reaches that node.
