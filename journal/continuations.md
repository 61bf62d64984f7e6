# Timelines for restores

## Problem

A primary that has lost commits has lost their outcomes too. A client that sent such a request again committed it a second time, and `Resolve` denied the first commit.
The [first fix](bugs/repeated-commit-after-restore.md) skipped 2^30 epochs when an operator waived the check of restored disks, and expired the IDs below. Three tests broke it:
an unnoticed rollback needs no waiver, [two restores of one copy](bugs/second-restore-repeats-commit.md) skip to the same epochs, and a copy that is 68 elections old skips too few.

## Options

| Option | Verdict |
|---|---|
| A larger or clock-dependent skip | Two restores start from one state, so nothing that is derived from it orders them. |
| A random skip within a stripe of 2^33 epochs | One election skips 2^24, so a lost ID lands among the live ones about once in 500 restores. |
| A wider ID that contains the timeline | It changes every stored format, and the released Go client builds its IDs itself. |
| A fork, as in a promotion | A standby follows a fork without an operator, and would roll back commits that it has confirmed. The fork also needs a leader of every shard. |
| A new `Mode.Timeline` without a fork | About 300 lines compare that field. Lease grants, retained refills, checkpoints, spools and the search for a second majority take a change for a fork. |
| **A timeline that only clients see** | Chosen. |

Only the last was built. The others were rejected by reading the code.

## Design

A **continuation** is a random ID and a start timestamp, nested in its base timeline. Read points, prepares, the topology, the status, feeds and reconciliation entries name it. Shard logs, change streams and the arbiters do not,
so the comparison with the standby still fences a primary that has lost history. It is part of the state that lets the site serve, and the sequencer's answers name it, so no gateway serves the new history under the old ID.

| Starts one | Does not |
|---|---|
| A new primary's first state that serves | A restart that the standby or the witness has checked |
| A shard's majority on restored disks, whether waived, checked by the standby, or in a single site | A restored minority, which its peers check |
| `standby suspend` before the standby has confirmed a cut since the site started | `standby suspend` of a site that has kept running |

The standby enters a continuation once the primary has found their histories to be common. A continuation skips one range of epochs, as an election does, so it does not count against the 10,000 forks.

An ID from `Begin` has a 16-bit marker, a 32-bit tag of its timeline and a counter. `read_point.timeline` outranks the tag, because one in 65,536 random IDs has the marker.
An ID with neither is refused with `permanent` and without `aborted`: it may have committed before the deployment was finalized. An unknown timeline is permanently unknown only after a fresh epoch under the read lease, since the node could be behind.

## Wrong guesses

- A single node without a standby needed no waiver, so it would have started no timeline. A unit test found that.
- The check by the standby seemed to need none. It proves only that the disks have the standby's commits.
- `Resolve` needs no lease, so a reverted primary denied a confirmed commit before its continuation. An independent tester (a model) showed that. A node now denies nothing until it has held a lease once.

## Cost

An epoch response has 10 more bytes. A commit that names its timeline takes one more comparison. After a continuation, a true abort of an earlier ID is reported as unknown, and the Go client reads from the standby only once that has entered it.

## Tests

The simulator asserts that a primary prepares nothing on a timeline whose history it has lost (C10), and no longer excepts a second commit. Two mutants remove the rule. `second-restore-repeats-commit` runs it on processes.
