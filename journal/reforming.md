# Ordering re-formed groups without a clock

## Problem

A standby re-forms a Raft group that has lost its majority, without an operator. A disk of an earlier formation can
return later, from a backup or with a node that was removed. Routing, the startup check and the removal of a rival leader all
let the higher term win, so each formation must start above every term of the earlier ones, which no surviving node need remember.

The first version took the Unix time in milliseconds, and the guarantees warned about a clock that is set back.
`TestDiskFromBetweenTwoQuorumRecoveriesOverridesNothing` shows what that meant. After two re-formings, a switchover and one restored
disk, 10 of its 12 runs failed: the primary committed nothing, or never got its replicas back.

## Options

| Option | Verdict |
|---|---|
| A random identity per formation, in every Raft message | It keeps formations apart, but does not say which one is current. The site's state would have to, and that state is on the returning disk too. Not built. |
| A counter in the control group | Orders the shards, but not the control group itself, nor a site that has lost every disk. Not built. |
| The primary's record of the standby's state version, plus a gap | This was the partial fix. The primary never hears of the shards' terms, nor of a formation that it was cut off from. Removed. |
| The newest epoch in a beacon | A delayed beacon, or one from a deposed leader, can be older than the previous formation. Not built. |
| Raising all terms at a promotion | Puts an election per shard into the 1 s of a promotion, and leaves the standby's state unordered. Not built at first, and [needed in addition](#what-it-found). |
| **Asking the primary's sequencer, with a nonce, and a confirmed leadership** | Chosen. Epochs rise across elections and timelines, and the answer is newer than the question. No Raft message or disk format changes. |

The price is that a standby re-forms only while it can reach the primary. A re-formed shard is useless without a refill
from there anyway. `node recover` needs no grant: it adds a fixed gap to the highest term or state version that the
survivor knows, and its operator must keep the lost disks away.

## What the work found besides

- **A single re-forming was unsafe too, with correct clocks.** A control group that restarts from a node which has missed some
  states used their version numbers again. A returning disk with a higher version then overrides the whole site.
  The state version now rises to the granted term (`TestDiskWithLostStatesDoesNotOverrideRecoveredControlGroup`). The record carries a
  minimum version and not a renumbered state, because the survivor's log may hold a newer state than the one that it has applied.
- **A restored sole voter led twice in one term.** It ignored its learner's report, so that it would not take the term of a
  rival formation. The learner kept entries that Raft took for the leader's, was promoted, and the shard stalled for good.
  The voter now skips the term of a replica whose membership names it as the only voter
  (`TestRestoredSoleVoterSkipsTermOfItsLearner`). A private script that wiped, saved and restored standby disks at
  random found it in 1 of 400 runs. The ordinary seeds restore no disk while another is being repaired.

The same script found four stalls in about 1,900 further runs:

| Effect | Cause | Fix and test |
|---|---|---|
| A restored control replica never caught up. | Its log from before the re-forming was longer than the leader's, and an idle leader sends no append that could contradict it. | The startup check also compares terms with a log that the leader counts as acknowledged. `TestOldDiskFromBeforeQuorumRecoveryIsRebuiltInIdleGroup` |
| A standby's control group had no leader, and was not re-formed. | Two restored voters were a majority, but voted for nobody behind a learner's log. The learner took them for electable. | Their reports say that they are behind. `TestLearnerRecoversGroupWhoseVotersAreBehindIt` |
| A standby's cut stayed at zero. | A restored control group led with an older state than its own node had adopted, so no record matched. | The leader of a standby replicates the newer state. `TestRestoredControlGroupAdoptsStateOfRestartedStandby` |
| A standby shard was never re-formed. | Its leader had proposed a refill when the followers lost their disks, and a replica with a row diff was never asked. | The refill is cancelled. `TestLeaderRecoversQuorumWhileItsRefillIsProposed` |

The first version of the first test passed without the fix: its harness told the leader of the crash, and a leader probes a follower that was down.

## The script as a test

That script was lost while it still failed about 1 run in 400. `TestStandbyDiskLosses` replaces it; `internal/testing/sim/README.md` has its steps.

Its first version slept for random times between faults, and failed 1 of 600 seeds. A repair is a few steps of milliseconds within
seconds of waiting, so it now waits for a random step instead, and saves disks in every round. With that, and one old disk
for the new primary at the end, the same code failed 16 of 700.

### What it found

| Effect | Cause | Fix and test |
|---|---|---|
| **Data loss on a primary, from one declared restore.** Its replicas were deleted, or the site became a standby again. | The whole standby had gone back to a backup, and needed no re-forming. A disk from between the backup and its restore had higher terms and versions. Grants order formations, but not a return to an earlier one. | A promotion raises the state version, the Mode's version and every term above all grants. `TestDiskThatIsNewerThanRestoredStandbyOverridesNoPrimary` |
| **Replicas differed silently.** One applied a promotion to another state than its leader. | A majority that was rolled back led the same term again, with other entries. Raft took a disk of the first time for a prefix of its log. | A starting voter that finds no leader skips up to 16,384 terms at random. `TestRolledBackGroupRepeatsNoTerm` |
| **A diverged learner was promoted,** and its group stalled. | The library acknowledges its commit index for any append below it. The follower's own check saw only the entry before the append. | The leader checks every acknowledgment, and the follower's check is gone. `TestLearnerThatIsAheadOfRestoredSoleVoterIsRebuilt` |
| No leader, and no re-forming. | Each restored voter waited behind a log that was gone, and the survey took one of them for electable. | The survey no longer predicts elections: see below. `TestGroupIsRecoveredWhenRestoredVotersBlockEachOther` |
| A restored replica never finished its check. | It had learned a membership from a disk that was then replaced. | An unfinished check discards its reports every 2 s. `TestStartupCheckForgetsMembershipOfLostDisk` |
| Two leaders in one term. | A check finished against the membership of the re-formed group, and the replica then voted in its old one. | A check waits until the newest membership lists the replica. `TestVotersOfRecoveredGroupElectNoCompetingLeader` |
| The same, in a reviewer's seed. | Old voters that returned as a majority learned the new term from the response to a heartbeat. | The leader with the higher ID has the other rebuilt. `TestOneOfTwoLeadersInOneTermIsRebuilt` |
| The cut never moved again. | A shard had the Mode of a lost state, and ignored the site's lower one. | Re-forming raises the Mode's version too. That missed a base which had outlived its log, so the control leader also asks for a grant when a shard is ahead. `TestShardWithModeOfLostStateFollowsRecoveredSite`, `TestBaseWithModeOfLostStateFollowsRestoredSite` |
| The control group stalled (2 seeds). | A standby is fenced while it follows a new timeline, and a fenced one neither re-formed nor adopted a newer state. | It does both. `TestFencedStandbyRecoversItsControlGroup` |
| A switchover paused writes for 2 s and failed, without any fault. | It began before the standby's first cut. | It waits for one. `TestSwitchoverWaitsForFirstCut` |

### Observing instead of predicting

The survey used to compute whether an election could succeed, from two flags per report and each candidate's own membership. Every stall
had added a case. It now asks only whether a majority of the newest voters is intact: present, not suspect, and agreed on the membership.
Raft then elects a leader, however slow the disks are, so such a group is never re-formed. A majority that is gone is re-formed after two
surveys, as before. Anything between gets 3 s to work. The price is a needless refill when two restored followers take longer than that to catch up.

A plain timeout without the first condition would be shorter still. It was not built, because slow disks alone would then cost a standby its cut.

### Options for a return to an earlier backup

| Option | Verdict |
|---|---|
| A formation number in every message, and the higher one wins | Keeps formations apart, but the abandoned one has the higher number. Not built. |
| Re-forming every group whose majority is restored | A standby whose directories were moved could not be promoted without the primary, and an undeclared rollback would still slip through. Not built. |
| A restored replica asks for a grant once it can | Needs a durable flag that must outlive the replica, and misses undeclared rollbacks too. Not built. |
| **Raising the terms at every promotion** | Chosen. It has no condition, so every failover test runs it. A shard leader campaigns once, without a pre-vote, before it appends the primary's Mode. |

Its cost was measured with the drills at 1,000 transactions a second and 64 shards, alternately, on a machine with a load average above 100:

| Drill | Without the election | With it |
|---|---|---|
| `switchover`, longest stall | 588, 698, 595 ms | 661, 704, 801 ms |
| `forced-failover`, promotion | 209, 245, 293 ms | 332, 309, 264 ms |

### Wrong guesses

- Every restored voter skipped terms at first, even beside a working leader. The election timeout doubled per term since the last
  leader, so one restored disk left a primary's groups without leaders for 3 s, and broke P3. The timeout now counts changes of the term.
- The second pair of leaders in one term had been predicted, and judged too rare to matter. It took a reviewer 400 seeds.
- A leader whose term was one below the minimum never stepped down, because the library ignored the message that should depose it.

### Sweeps

Seeds play out differently after every change to the code or the script.

| Code | Script | Seeds | Failures |
|---|---|---|---|
| Before | Random sleeps; declared restores | 1-600 | 1 stall |
| Before | Plus undeclared ones, and an old disk for the new primary | 1-400 | 1: the primary became a standby |
| Before | Aimed at repair steps; declared restores, and that disk | 1-700 | 16: 11 on the new primary, 5 stalls |
| Promotion terms, the new survey, the Mode's version | Plus undeclared ones | 1-400 | 1: a repeated term |
| Skipped terms | The same | 1-1,900 | 5: 4 of P3, of which 2 were traced to the election timeout; 1 Mode of a lost state |
| That timeout | The same | 1-1,200 | 2: two leaders, an unfinished check |
| Those and the Mode | The same | 1,201-3,700 | 3: 1 diverged learner; 2 in the script, which read the first timeline too early |
| The same | Earlier timelines in every seed | 1-300 | 1: a switchover before the first cut |
| Checked acknowledgments, the first cut | Final | 1-5,000 | 2: a fenced control group |
| Fenced control groups | Final | 1-1,500 | 0 |

## The learner of a competing leader

`go test ./internal/testing/sim -run TestStandbyDiskLosses -v -args -trace 95100093` fails on 2f8c9be and ff50d72. It was one of 900 new seeds.

| Time | Shard 0 of the standby; shard 1 has the same outcome |
|---|---|
| 21.0-22.2 s | All three nodes lose their disks or logs. Nodes 6 and 7 get backups of two formations, each as a sole voter. Node 8 becomes a learner of node 6. |
| 22.57 s | Node 6 learns node 7's granted term from a response. Each then elects itself in the next term, and node 8 gets node 6's append of that term. |
| 22.85 s | Node 7 has node 6 rebuilt as a competing leader. Nothing rebuilds node 8. |
| 24.5-25.1 s | Node 7 adds node 8's replica and promotes it. Equal terms hide that its log differs: its membership keeps node 6's deleted replica as a voter, and node 7 as a learner. |
| 25.97 s | A switchover makes the site the primary. |
| From 26.1 s | Node 8 fetches row diffs. They are declined at first, and `MayInstall` then refuses each as divergent. The leader orders no rebuild. |

The site commits, with two synchronized voters of three, and was not repaired within 40 s. The run ends before its history is checked. A voter with another
membership breaks an assumption of Raft, so this may be more than a stall. The candidates were:

- A replica that has learned a term from outside its voters skips terms at random before it campaigns, as a starting one does. That removes this cause.
- A rebuild order for a competing leader also goes to its members. That misses a leader that crashes before it is noticed.
- A voter that refuses a row diff as divergent sends its position to the leader. That ends only the stall.

The first was built, for a sole voter that a learner's response deposes. Skipping after any message was rejected: a sole voter that is merely behind its grown group would depose each new leader.
With the change on ff50d72, the seed reaches the same response, the two nodes lead in different terms, node 7 is rebuilt, and the run passes. A voter that has diverged by another path would still not be repaired.
