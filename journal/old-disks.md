# Returning with an old, empty or damaged disk

## Problem

A replica that forgets a vote or an acknowledged entry can elect a leader that lacks a commit. The Raft
library assumes that this never happens: it panics on the first heartbeat whose commit index is past the log.

## Options

1. **Peers remember each node's durable log position,** carried in every frame and logged by the receiver; a
   node that starts behind it gives up all its Raft IDs. This was the plan. Working it through showed three
   problems. The position grows as soon as one group resumes, so a second restart hides the rollback from the
   others. A leader sends entries before they are durable, so its messages prove nothing about its own disk.
   And two old disks in one group would both give up their IDs, turning a recoverable state into a lost
   majority.
2. **Wait for all voters at every start.** Safe, but one dead node blocks every restart.
3. **Vote only for candidates as current as the peers say they are.** Chosen. A starting replica collects the
   other voters' terms and log ends. A committed entry that it forgot is in one of those logs, and a vote that
   it forgot is in one of those terms. It needs no persistent memory of peers and no change to frames, and the
   replica keeps its ID and log, so it fetches only what it missed.

An ordinary start accepts answers from a majority; a disk that is known to be a copy (inode and birth time of
the log files, `--restored`, or a leader that remembers more than the log holds) needs all of them.
[Observers](observers.md) later took up the first option, only to decide which disks are suspect.

## Details that were not obvious

- A reported log end can vanish: it was not durable, or a later leader overwrote it. The replica would wait
  for it forever, so it keeps asking and takes the lower of each peer's answers.
- A leader never lowers its record of a follower within a term. The replica therefore raises the term by one,
  which costs an election and resets the record.
- The rule "no vote in the reported term" cannot end when a leader of that term is known, because a
  pre-candidate forgets its leader. It ends with the next term.
- An empty disk has no ID to keep. The node draws a random one and asks to join, so the control group is not
  involved, and the same code serves the control group itself. The old voter is removed only after the new
  learner has caught up; otherwise a delayed request from an earlier life could remove a healthy voter.

## The log on disk

`raft.Storage.Entries` is synchronous, and a shard's loop must not wait for the disk. Building append messages
outside the library was the first idea. The library, however, treats `ErrCompacted` followed by
`ErrSnapshotTemporarilyUnavailable` as "try this follower later", so the cache reports a miss that way, loads
the entries in the background and nudges the library. That is about 40 lines and keeps its flow control.

## An old tail that is long enough

The first check compared only lengths: a log shorter than the leader remembers. The simulator found a disk that
was copied while it held an uncommitted entry 95 of term 2, and restored after the replica had acknowledged
entry 95 of term 3. The lengths matched, the next heartbeat said "commit 95", and the replica applied the wrong
entry. It showed only as a follower that never synchronized again, in 1 of 600 seeds.

A follower now ignores a heartbeat's commit index until its last entry has the leader's term; appends carry the
index too, and they compare terms. An append that contradicts an acknowledged entry marks the disk as suspect
and ends the term, like a short log.

Another seed showed that ending the term cannot be left to the leader's answer to the check: the check can
complete without that answer, and the replica then suspected its disk at every heartbeat. The message that
gives the proof now names the term to end.

## A voter that was alone

The check relies on another voter that remembers. A replica whose disk names it as the only voter has none, and
passed at once, although the group could have grown since. The simulator's seed 16962 showed it, and
`TestOldDiskOfFormerSoleVoterElectsNobody` has the short form. A sole voter now asks every node of the site, and
believes a report whose membership is newer than its own and has other voters.

- Asking the placement's nodes would be cheaper, but the placement is on the same old disk. So is the list of
  nodes, which is why a sole voter also waits until its process is 300 ms old: newer nodes make contact by then.
- Memberships are compared by term and then index. A re-formed group can have a shorter log.
- Other reports are ignored. Taking the term of a re-formed group's learner would have made the old voter the
  rival with the higher term, and a learner that is ahead of a rolled-back sole voter would have blocked it forever.

## `init` on every replica of a shard

An initialized replica counts as restored and waits for all voters. If all of them were initialized again, they agreed on an empty
shard, and the guarantees only said so. On a promoted standby that takes one disk and one mistaken command.
`TestRepeatedInitDoesNotServeEmptyShards` showed the result: the shard reported its own acknowledged commits as aborted.

The watermark would reveal it, but is not durable on a primary. So the control group records once that every shard has had a leader.
A replica that has had no entry since `init` does not campaign until its node has the control leader's state, and on such a primary never. The
shard is then like one whose disks are empty, and a promotion with `rejoin --lost` recovers it.

## `init` on every node of the primary

Both sites derive the first timeline from the deployment ID, so such a primary looks like the old one. It answered reads with "absent"
until the standby reported a cut at or above its next epoch. Reading that check again showed two more faults. Each election of the control
group skips 16 million epochs, so after one the cut is below the next epoch and the site never fences itself. And a fenced site told a
promotion that its last commit was at 0, from which the standby concluded that no commit was lost.

| Option | Result |
|---|---|
| A random first timeline | `init` runs on each machine by itself, so the nodes cannot agree on one. |
| Refuse only reads until the first beacon | The shards still close timestamps and ship them, so the standby's cut does not show whose it is. |
| **Use no epoch until the standby reports no cut** | Chosen. Any cut is then an earlier primary's. It is a state of the lag limit, so the standby sees it and leaves the loss window open, and `standby suspend` ends it. |

The gate is in the gateways and not in the sequencer, which must still grant a term to a standby that starts with empty disks.
A new primary acknowledged no write before it had measured the lag, so it loses only reads of an empty database. `local up`, `restore` and the
runbooks start both sites first.
