# Ordering re-formed groups without a clock

## Problem

A standby re-forms a Raft group that has lost its majority, without an operator. A disk of an earlier formation can
return later, from a backup or with a node that was removed. Routing, the startup check and the removal of a rival leader all
let the higher term win, so each formation must start above every term of the earlier ones, which no surviving node need remember.

The first version took the Unix time in milliseconds, and the guarantees warned about a clock that is set back.
`TestDiskFromBetweenTwoReformsOverridesNothing` shows what that meant. After two re-formings, a switchover and one restored
disk, 10 of its 12 runs failed: the primary committed nothing, or never got its replicas back.

## Options

| Option | Verdict |
|---|---|
| A random identity per formation, in every Raft message | It keeps formations apart, but does not say which one is current. The site's state would have to, and that state is on the returning disk too. Not built. |
| A counter in the control group | Orders the shards, but not the control group itself, nor a site that has lost every disk. Not built. |
| The primary's record of the standby's state version, plus a gap | This was the partial fix. The primary never hears of the shards' terms, nor of a formation that it was cut off from. Removed. |
| The newest epoch in a beacon | A delayed beacon, or one from a deposed leader, can be older than the previous formation. Not built. |
| Raising all terms at a promotion | Puts an election per shard into the 1 s of a promotion, and leaves the standby's state unordered. Not built. |
| **Asking the primary's sequencer, with a nonce, and a confirmed leadership** | Chosen. Epochs rise across elections and timelines, and the answer is newer than the question. No Raft message or disk format changes. |

The price is that a standby re-forms only while it can reach the primary. A re-formed shard is useless without a refill
from there anyway. `node recover` needs no grant: it adds a fixed gap to the highest term or state version that the
survivor knows, and its operator must keep the lost disks away.

## What the work found besides

- **A single re-forming was unsafe too, with correct clocks.** A control group that restarts from a node which has missed some
  states used their version numbers again. A returning disk with a higher version then overrides the whole site.
  The state version now rises to the granted term (`TestDiskWithLostStatesDoesNotOverrideReformedControlGroup`). The record carries a
  minimum version and not a renumbered state, because the survivor's log may hold a newer state than the one that it has applied.
- **A restored sole voter led twice in one term.** It ignored its learner's report, so that it would not take the term of a
  rival formation. The learner kept entries that Raft took for the leader's, was promoted, and the shard stalled for good.
  The voter now skips the term of a replica whose membership names it as the only voter
  (`TestRestoredSoleVoterSkipsTermOfItsLearner`). A private script that wiped, saved and restored standby disks at
  random found it in 1 of 400 runs. The ordinary seeds restore no disk while another is being repaired.

The same script found four stalls in about 1,900 further runs:

| Effect | Cause | Fix and test |
|---|---|---|
| A restored control replica never caught up. | Its log from before the re-forming was longer than the leader's, and an idle leader sends no append that could contradict it. | The startup check also compares terms with a log that the leader counts as acknowledged. `TestOldDiskFromBeforeReformIsRebuiltInIdleGroup` |
| A standby's control group had no leader, and was not re-formed. | Two restored voters were a majority, but voted for nobody behind a learner's log. The learner took them for electable. | Their reports say that they are behind. `TestLearnerReformsGroupWhoseVotersAreBehindIt` |
| A standby's cut stayed at zero. | A restored control group led with an older state than its own node had adopted, so no record matched. | The leader of a standby replicates the newer state. `TestRestoredControlGroupAdoptsStateOfRestartedStandby` |
| A standby shard was never re-formed. | Its leader had proposed a refill when the followers lost their disks, and a replica with a row diff was never asked. | The refill is cancelled. `TestLeaderReformsWhileItsRefillIsProposed` |

The first version of the first test passed without the fix: its harness told the leader of the crash, and a leader probes a follower that was down.
