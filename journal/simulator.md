# The simulator: design, the bugs that it found, and the rules that it was shown to guard

The protocol had been reasoned through but never run, and the customer's hardest problem, a failure in
the middle of a commit, is a matter of milliseconds that real processes hit rarely and never twice.
`internal/testing/sim/README.md` describes the result. This entry has the reasons and the findings.

## Design

**Outcomes come from marker keys.** A checker needs the outcome of transactions whose reply was lost.
Reading votes off the simulated network would have trusted the messages under test. Instead each
transaction writes one unique key per shard that it changes, and the final state or the reconciliation
log shows where it committed and at what timestamp. The first version had no reconciliation log, and had
to skip every read above the first unknown outcome of an abandoned timeline. With the log it skips nothing.

**Replay instead of search.** The system claims a serial order: commit timestamp, then ID. Replaying that
order is linear and names the first wrong key. A search for any valid order would be exponential, and
would accept a system whose standby prefix uses a wrong one.

**Time skips.** A checkpoint of a small shard needs 60 s and the outcome horizon 30 s, while a virtual
second costs some 20 ms of CPU in heartbeats and close records. Shortening the constants would have
tested other code than we ship. A time skip adds up to 6 minutes to every clock between two events, as if
all machines had been suspended. It is free, and it is also a hard fault: it found the loss window bugs.

**Clients are coroutines** (`iter.Pull`), so they read as sequential code and still run one at a time.

**Each seed enables a random subset of the fault kinds,** because a deep bug needs one kind often and the
others out of the way.

Cost: 20,000 seeds take about 46 CPU minutes, 0.14 s each (AMD EPYC, `GOMAXPROCS=8`, shared machine).

## Bugs found

No seed has shown a wrong read or a partial transaction. Every bug was in recovery or in failover, and
most needed two or three overlapping faults.

| Effect | Cause | Fix |
|---|---|---|
| **Data loss.** A shard with one replica was moved, and its only valid copy deleted. | A replica with a stale base keeps up with the log, so it counted as synchronized and was promoted. | It flags its heartbeat responses, and never counts. |
| **Permanent outage.** After a fenced primary was promoted again, all replicas of a shard were stale. | A fenced site goes on closing timestamps, so a checkpoint passed the fork. Nobody could refill a primary. | Such a base is valid if the shard has no commit above the fork. |
| **P7.** A lost commit was acknowledged before the reported window. | The window started at the wall time of the *next* close record, which is seconds late after an election. | Close records also carry the time at which their epoch was requested. |
| **P7.** A lost commit was acknowledged after the window. | The end came from the applied timestamp, which is below the visible cut after a standby restart. | It comes from the fork. |
| **P10.** A rolled-back voter passed its startup check without any report. | Its old disk had the empty log of a new learner, and so no voters to ask. | An empty log waits for a peer's membership. |
| Appends and rejections without end. | A replica rejoined a re-formed group with applied entries that the group had lost. | The leader detects it in the join request, and the replica is rebuilt. |
| A gateway got no epoch again. | Its fetch kept the voters of the leader's first response across a membership change. | The newest response wins. |
| A topology had an epoch but no timeline. | The gateway published the two at different moments of a batch. | The topology comes first. |
| No leader after a move from 2 voters to 1 and a crash. | The commit index is logged lazily, so the survivor restarted with a voter that had deleted itself. | That commit index is made durable before the removal is announced. |
| No leader after a site crash (2 bugs). | Restarted voters refused to vote below the log of a learner, or of a replica that had been wiped since. | Neither report counts. |
| A membership change never finished. | A delayed join request added a deleted replica as a learner. | A learner whose node has a current voter is removed. |
| A standby group was never re-formed (6 bugs). | Wiped followers stayed "synchronized"; learners and unchecked disks counted toward the majority; a leader lost the tie to its own follower; a fenced standby did not re-form; the only voter had an obsolete membership. | Each condition corrected. |
| A group was re-formed twice. | Two empty replicas each surveyed before the other existed. | Two consecutive surveys must agree. |
| A standby shard had two leaders. | A node was removed while paused, the shard was re-formed, and the node was added again with its disk. | The leader with the higher term has the other replica rebuilt, if the placement lists its node. Otherwise that node must be wiped. |
| A stale replica waited for minutes or forever (3 bugs). | It asked a voter that had no replica, or waited for an idle peer's next checkpoint, or for one past the fork. | The voter answers; the peer checkpoints on request; any checkpoint after the first stale entry serves. |
| Both sites stayed fenced after sibling timelines (2 bugs). | A rejoin acted on an outdated summary of the other site. | A standby follows a fenced sibling, and the fence ends if the other site rejoined first. |

## Sweeps

The share of failing seeds fell from 6% to about 1 in 10,000, and what remains are stalls after several
overlapping faults. One clean sweep proves little at that rate: seeds 1-20,000 passed (3.6 million
acknowledged commits, 6.5 million checked reads, 4,100 promotions, 54,820 lost and exported commits), and
the next two sweeps, of seeds 40,001-60,000, each had two failures. Those are fixed above and below.

Two later sweeps spread new seeds over all tests that take a seed count. None of their failures showed a lost commit or two primaries, but one led to [such a bug](bugs/restored-sole-voter-loses-cut.md).

| Commit | Seeds | Failures |
|---|---|---|
| 970928af | 18,225 | 9: two errors of the checker or a script, four reports of [two quorums](bugs/simulator-rejects-returned-standby-history.md), two [open loss windows](bugs/resumed-leader-opens-loss-window.md), and [a stall](bugs/silent-control-node-counts-as-restored.md) |
| 14f312d5 | 4,000 | 4: [a false revert](bugs/intact-disk-reverted-after-second-crash.md), and three that were not traced: a restored primary that awaits the override (`TestRevertedDisks`, 42003391), an open loss window (`TestRollingUpgrades`, 42003722), and two quorums in a standby's control group (`TestStandbyDiskLosses`, 42003404) |

## Wrong guesses in the simulator itself

- P6 was checked against the state that the node's agent had published. The gateway gets it an event
  later, so 3 of 20,000 seeds raised a false alarm when the lag limit returned. The check now uses the
  state that the gateway has processed.
- A pending disk restore could hit a standby that had lost other disks and been promoted since. That is a
  lost majority on a primary, which needs `node recover`; the restore was skipped, and is now deferred (see below).
- The last phase assumed that roles no longer change, but an operator's request can be delayed by seconds.
- Promoting a fenced primary lifts its lag limit, which voids the end of the other site's loss window just
  as a suspension does. The check is skipped for both.
- Three situations need an operator, and the simulated one now acts: a handover offered to a site that has
  lost every disk, and two siblings that were both told to rejoin, are ended by `promote --force`. A standby
  that loses every disk after a membership change restarts from the configuration file, which must list the
  current nodes; the simulator does not wipe a standby after such a change.
- The endless appends were first reported as missing progress, and tracing that seed wrote 26 GB. A bound
  on pending events now names such a bug at once.

## Breaking the rules

`scripts/break-rules.sh` compiles one broken line at a time through a build overlay. The seed is the lowest
that failed with the named check; seeds move with every change to the code.

| Rule | Broken by | Caught by | Seed |
|---|---|---|---|
| T1 | joining the epoch fetch in flight | a valid timestamp refused as unissued; P4 real-time order | 3 |
| T1 | trusting the sequencer without a majority | a valid timestamp refused as unissued | 915 |
| T2 | reads do not raise `max_ts` | P4 read | 2 |
| T2 | decisions do not raise `max_ts` | P4 validation | 129 |
| T2 | a new leader votes without a fresh epoch | P4 read | 365 |
| T2 | reads do not confirm the leadership | P4 read | 147 |
| T1 | a late prepare has an old epoch | P4 real-time order | 2 |
| T5 | a bound read does not confirm the leadership | P4 read | 112 |
| T5 | any leader accepts a bound read point | P4 read | 407 |
| C6 | every bound read returns pending writes | P4 read | 1 |
| C1 | a timeout aborts | P2 outcome | 1 |
| C1 | a no vote is not replicated | P2 outcome | 1 |
| C3 | a refusal is not recorded | P2 outcome | 1 |
| C3 | a vote is sent before it is applied | P2 atomicity | 5 |
| C4 | a forgotten ID counts as new | P2 outcome | 2 |
| C4 | the horizon passes the watermark | P2 atomicity | 6 |
| S1 | a checkpoint passes the confirmed cut | P9 rollback | 17 |
| S1 | a read below the checkpoint succeeds | P4 read | 1 |
| S1 | a validation below the checkpoint succeeds | P4 validation | 267 |
| S2 | a checkpoint omits undecided prepares | P10 equal replicas | 5 |
| S2 | a checkpoint omits outcomes | P2 outcome | 403 |
| S2 | replay repeats checkpointed mutations | P10 equal replicas | 1 |
| P5 | the resolved timestamp passes undecided prepares | P10 equal replicas | 2 |
| P6 | no lag check before an acknowledgment | P6 lag | 3 |
| P10 | a restored disk is trusted | a node stops on an internal error | 15 |

The first simulator missed four of these in 600 seeds, and each needed something new:

| Missed | Added |
|---|---|
| A new leader without a fresh epoch | a leader change while only one gateway gets epochs |
| The horizon passes the watermark | decisions withheld from one shard across time skips |
| A checkpoint passes the cut | the P8 and P9 checks: a base past the fork is repaired, so only its row-wise export shows it |
| A validation below the checkpoint | commits at old read points, and large values that make checkpoints frequent |

Five of the breaks take more than 300 seeds or nearly so. The default test run is therefore not enough
after a change to the protocol: run a sweep.

## Seed 16962: a stall that was a lost log

On commit `2896353`, 1 of 20,000 seeds ended with a standby that returned no digests. It looked like a stuck
refill. The trace showed a safety bug. A shard had been re-formed from one voter and had grown back to three.
That voter's disk was rolled back, it noticed, and it fetched a peer's checkpoint, whose membership was from
the moment when it was the only voter. Reopened there, it was a majority by itself: it passed the startup check
without one report, elected itself and overwrote the entries of the other two. A promoted one-replica standby
that is grown to three and then gets an old disk takes the same path on a primary, even with `--restored`.
The fix is in [old-disks.md](old-disks.md).

## A second reading of the exclusions

After a failing seed, a pending disk restore was skipped on a standby that had lost other disks and might have
been promoted. **Verdict: sound in its example, but far too wide.** While a re-formed group has one voter, that
disk is a majority, and P1 excludes it. But the condition never expired, it also held after a promotion that had
merely been requested, and it belonged to a family of blanket rules: one disk loss per site and run, none in a
site that started with one replica, no lower replica count. Together they hid the most ordinary sequence after
a failover: promote, grow to three replicas, replace a disk.

Such a loss is now deferred instead of skipped. It happens after healing, as soon as the status says that the
site is repaired, with the disk image of the time at which it was drawn. A third of all seeds have one. The first
1,000 seeds had 11 failures, where the old rules had about 1 in 10,000:

| Effect | Cause | Fix |
|---|---|---|
| **Data loss, with no disk fault.** A primary shard deleted its only copy during a move. | The replica had been told of its removal, was added again before it had deleted itself, and kept the flag. It needs a lower replica count. | A removal names a log position, and later entries cancel it. |
| A restored disk never caught up. | Its node had held the shard under another ID since, and it waited for that voter's report. | A voter on the own node counts as answered. |
| An old or removed replica never rejoined (2 seeds). | The group had left all voters that it knew, and the placement named only its own node. | After 3 s without a leader it asks every node. |
| Two control leaders in a site. | Only the control leader sends the state to a node that is behind, and that node was the leader. It then led its old group of one. | Its followers send the state, and a leader queries every placed node that does not follow it. |
| A standby's control group was never re-formed. | The survey took an old disk's membership for the newest, because its log was longer than the re-formed one. | Terms are compared first. |
| **Both sites lost their data.** | Two siblings were told to rejoin within one link delay, and each rolled back for the other. The simulated operator used to repair that with a promotion, which fails if both bases are past the fork. | A sibling rolls back only after the other site has confirmed that it knows, and is not rejoining itself. |
| A replica ended its leader's term twice a second. | Its disk was from before a re-forming, under an ID that had joined again since. Only applicants were checked for divergence. | A follower is rebuilt if an append contradicts its last applied entry. |
| A standby shard was never re-formed. | Its only replica was restored, and waited to catch up with a report from a replica that was wiped a moment later. | Such a replica counts as unable to vote. |
| An old control group replaced the re-formed one. | The term of a re-formed group comes from the wall clock, which had been set back. | It is at least the state version. That covers a clock set back after a standby's restart, not every jump; the guarantees name the rest. |
| **Outage.** A primary issued no epochs for 34 s. | The control group was moving to a node with a slow disk, and its leader handed over to no draining node. Without epochs that disk was not written, so it kept its verdict. | A leader outside the placement hands over to any live node in it. A verdict expires without writes. |
| A rejoin never finished. | The surviving sibling had its lag limit in force, and refused the writes of the lost rows that the refill waits for. | Meeting a sibling lifts the limit. |
| The same, with the limit back in force (2 seeds). | The standby had caught up through its one valid replica of a shard, and then lost that disk. | The collector's writes ignore the lag limit. Lifting it is still needed for a large export, which must be checkpointed. |
| An old disk overrode the state of a promoted site. | A standby without any disk takes its state version from the wall clock, which had been set back. | The version also exceeds the primary's record of it. |

| Other exclusion | Verdict |
|---|---|
| Any suspension, resumption or standby data loss voided the end of every loss window. | Too wide. Now only for a commit whose gateway had the limit lifted at the acknowledgment, after an operator's request. |
| Any clock jump voided the times of every window. | Too wide. A jump in a site that has never been the primary does not. |
| Any unprotected abandoned timeline excused every incomplete entry. | Too wide. Now the entry's own timeline, or a descendant that kept the commit. The entry's own alone gave 3 false alarms in 3,000 seeds: a fenced primary that is promoted again checkpoints its older commits. |
| No standby wipe after a change of roles or members. | Sound only until the export has finished, and only for the last disk. Otherwise it is now deferred. |
| A sibling timeline has no loss window. | Sound, but the guarantees did not say so. They do now. |
| Undeclared rollbacks only after healing; P6 not checked while the limit is lifted; pending writes checked only if their reader commits. | Each is a documented limit. |
| P3 counts its 5 s from healing, not from when a majority is reachable. | Weaker than the promise. The `orphaned-prepares` drill checks it with the coordinator still dead. |

## Sweeps with deferred disk losses

Most of the later rows above came from sweeps, four of them from private builds that drew membership changes,
disk losses and failovers more often. Seeds 1 to 20,000 on commit `a7c1423`: 19,999 pass, and no safety check
fails. All 25 breaks of `scripts/break-rules.sh` are caught there; the slowest need 1,964 seeds (any leader
accepts a bound read point) and 1,710 (a validation below the checkpoint).

Seed 10125 failed. A site rejoins with two of three bases past the fork, and becomes the primary again by a
switchover 0.9 s later, before they are repaired. Its one valid disk is then rolled back. Every replica is stale,
and nothing refills a primary. A standby now takes over only with a current majority of every shard, and declines
otherwise. A forced promotion does not wait, because the alternative to a site with one valid copy is none.
With that change, seeds 1 to 20,000 all pass.

That reasoning about forced promotions was wrong, because such a site breaks P1: see [failover.md](failover.md#a-promotion-with-one-valid-copy).

## `rejoin --lost`

A new fault kind would have changed what every existing seed does, and would rarely have met its preconditions. So this is a second
family of seeds, `TestRejoinWithDestroyedShards`, with the same workload and checks. In its first 400 seeds, 342 shards were destroyed,
1,954 commits lost and 107 entries exported with an unknown outcome. It found no bug. A fork that drops the undecided prepares is caught by seed 2.

## An abandoned snapshot

A private build that drew site faults more often failed 1 of 8,000 seeds: a replica refused the final snapshot for 40 s. The first guess was that the
checker's own attempts had reached the limit of 32 snapshots. It was one snapshot of a stopped client, with 100 s to live, that filled a
2 MiB worker. That refusal is documented, so the simulator now releases abandoned snapshots once an attempt has failed.

Seeds 200,001 to 221,000 all pass on commit `75fada6`, and 2,500 seeds with destroyed shards on `df652be`. The bugs of
[re-formed groups](reforming.md) needed a script with several overlapping disk losses, which the ordinary seeds defer.
On commit `e6b368e`, seeds 1 to 20,000 and 300,001 to 304,000 all pass.
