# The third replica of a rolled-back majority

**Problem.** Two of three disks are rolled back without a trace, and commit a second history. The third replica then returns with the first,
and with the higher term about every second time. If it wins, the majority's commits are replaced without an export. The rules so far were guesses from
terms and a 2 s timeout. Once the simulator also paused or isolated that node, and crashed and started nodes around its return, 15 of 60 seeds failed.
On processes, the test with a paused node and a stopped one had not finished after 150 s.

## Options

1. **Let the first history win,** and export the second inside the site. Rejected: the control group may have fenced or promoted by then, and the export
   would need a second implementation.
2. **Compare incarnations.** The control group has none, and Raft would have to ask the state machine.
3. **Refuse the vote.** Every vote request would carry a history, and a paused leader needs no vote.
4. **Keep the last entry of each term in the log position.** Chosen. Checkpoints and snapshots already carry the position, and terms are unique,
   so two compacted logs can be compared exactly. It costs one comparison per applied entry. The third replica may still be elected, but cannot commit or delete anything.

## What the sweeps found, in order

| Change | Failed seeds | Cause of the rest |
|---|---|---|
| Term ends; no snapshot of another history; a silent voter counts against the leader; a leader's claim of forgotten entries waits for its report | 4 of 160 | Two: a starting replica compared its *applied* entry, which was still common, so it marked its disk as suspect and waited for a replica that then yielded. Two: a torn transaction, below. |
| Queries name the committed entry; a started node ships only after a new check of all shards, and no node under a `LOST_HISTORY` fence | 0 of 400 | |
| The simulator also wipes a node within the lost history | 12 of 500 | Eight: that node's old disk has another replica ID, and a join request had it rebuilt unasked. Four: the monitor saw the paused sequencer repeat an epoch, as the lost history does anyway. It now ignores that one term. |
| Every rebuild on a voter's node waits for the other voters | 0 of 500, then 11 of 1,400 | Two: a rejoin waited only 10 s for its commits to be resolved, forked below them, and the collector took them for live. Two: a shard kept commits above the control group's epochs, so a promotion waited for good. Six: with the wiped node, a group had lost its majority, which needs `node recover`. One is the last item below. |
| That wait ends only for a stale base; a fenced sequencer skips past the last commit; the wipe is drawn only for three nodes, which then get 2 s to commit | 4 of 700 | Two: a replica that replayed an incarnation omitted the inherited commits below its checkpoint, so they were live and exported. One: the lost history ended with two voters and a learner. One is the last item below. |
| Those commits come from the outcomes; that learner counts as the third voter | 0 of 1,400 | |

The torn transaction was older than this work. "The primary has just started" was inferred from a cut of zero, so any node that kept running
passed on its cut and released all streams. A standby shard with a prefix of both histories then followed the new one.

I first meant to mark the disk at once and withdraw the mark later. A crash in between would have blocked the group for good.

## A row diff without its log

A checkpoint has commits that are logged after its position. If both rolled-back replicas installed one, and its source failed before it sent the log, those commits
were live but not inherited, and were exported too. Starting the incarnation at the checkpoint was rejected, because a checkpoint can pass the fork of a promotion.
Instead the leader logs its checkpoint's timestamp in the incarnation, and a rollback counts the commits up to it as shared. Past such a fork there are none.

`TestRollbackOmitsCommitsOfACheckpointWithoutItsLog` exported the commits 11, 12 and 13 before, and only 13 now. That test is the only evidence: of 2,600 simulated
runs, two reached the new branch, and both also pass without it.

## What remained

All of these were [fixed later](history-proofs.md).

- A copy that is more than 1,024 leader changes old cannot be compared. Refusing its snapshot would block every replica that was merely away for that long while another is down.
  The earlier guess from terms still covers the plain case.
- If the lost history has moved the shard to other nodes, there are two disjoint majorities, and no voter has evidence against either.
- Both histories can draw the same term, with a chance of 1 in 16,384 per pair of elections.
- A paused leader that resumes within the round trip between a healed link and the fence can report an outdated check. Seed 91002039 showed it at 5e34d3e: the
  standby's cut mixed both histories and split a transaction. A check now counts only from a leader whose resolved timestamp rises. A leader that was paused
  while it had stopped closing timestamps is still believed.
- `TestLostHistory/majority_from`, seed 485: the histories disagree on where the common incarnation ends, and a live commit in between is exported with an
  unknown outcome. `apply` refuses that incomplete entry, but the monitor accepts no live commit in one.
- The same test, seed 849: the promotion of the fenced site makes no progress. Both seeds also fail without the checkpoint in the incarnation.
- From reading the code, and not reproduced: only the leader's checkpoint is named, and a follower's can be higher. Also, a checkpoint for a pinned snapshot can be
  above the closed timestamp of its position, so a leader without the later log could vote below it.

## Jobs and `reconcile apply` in the simulator

`apply` needed only its goroutines, sleeps and random IDs behind an interface, and now runs there. Jobs do not. They run in the CLI on the Go client, with its
gRPC streams, goroutines and timers, and a copy of their logic would test nothing. The acceptance test interrupts `import` and `restore` with a promotion.
