# What remains of the limits of a start

Each of the first five stalls has a second run with the same disks and messages, in which serving would lose a commit. A right answer outranks time, so the node waits.
A reviewer (a model) accepted the arguments. The third and the fifth hold only for the present design, and each names an untried remedy.

## A crash beside a dead node

A, B and C form a single site. Take a snapshot of B at time t.

1. From t, C hears nothing and its connections close. A and B commit x. A dies, and B crashes and gets the snapshot.
2. A is dead, and B crashes at t.

When B starts, B and C have the same disks and messages in both runs. Serving in the second loses x in the first. A [clean stop](bugs/dead-node-blocks-restart.md) excludes the first run, but it can name only one observer,
so the start still waits if that one dies afterwards. If B and C both start, both disks may be from one snapshot. The test is `dead-node-blocks-restart-after-crash`.

B could drop A's messages until C has noted A's return, but A and B would then stall if C died meanwhile. A clean stop of A could serve as evidence for a crash of B. That is not implemented: starting A ends the wait.

The named observer does not learn of a start under the override while it is down, so it breaks the tie only if its process has heard the node. An override while it runs is a false one.

## A whole site without the external vote

Its disks may all be from one snapshot, even after a clean stop, and only the other site or the witness knows. It [elects and resolves](bugs/site-restarts-behind-cut-link.md), but any answer to a client could deny a later commit.

## The lag after a restart of the whole primary

No monotonic clock of the site spans the restart, so a second of downtime looks like an hour. An acknowledged write could then lie outside the reported loss window.
The witness could keep the measurement. But the missing one is also what withholds acknowledgments until the standby has checked the history, which catches snapshots too young for the observers.
The test is `restarted-site-refuses-writes`.

## A restored site and a removed node

`node add` accepts a removed ID, so the node may have joined again after the copy, and have the only later commits. The standby's record of the removal proves nothing: the link may have been cut,
that standby may have been replaced, or it may have been reverted too, and its observers are the restored nodes. Only a ban on reusing IDs would make the removal a proof, and that would break existing procedures.
The manual was wrong, and now says to delete the entry. The test is `restored-site-awaits-removed-node`.

## A replica that has missed 1,024 elections

The leader's term ends no longer reach its last committed entry, so it accepts a snapshot only after most voters have given that entry up. It therefore waits while the third voter is down.

**Failed attempt.** I let it obey a leader whose position has the replica's own voters, since most of those must have followed the leader's history. But they may have been reverted since, and have committed
the replica's entry after that. `TestMajorityKeepsItsRowsAgainstALogThatIsTooLongToCompare` then lost an acknowledged row, so I removed the rule.

Only the term ends tell those runs apart. Keeping those that an absent voter needs was not tried: a new leader does not know that voter's position, so the log would have to record it.
The test is `TestReplicaBehindAllTermEndsAcceptsSnapshot`.

## Cases that break no promise

- A given-up disk from before a shard's move, or before deployment version 4, can count as a restored majority beside a wiped node. The runbook forbids starting such a disk.
- The history lease still lasts for up to about 2.5 s after a majority has stopped, and a leader that keeps running can vote above a rolled-back sequencer.
  Both need a majority's revert that no observer notices, which the README lists.
