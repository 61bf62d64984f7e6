# Keeping the mutants alive

**Problem.** `scripts/break-rules.sh` had failed since bdf19df, because nothing ran it. One pattern no longer matched. One mutant sent a vote
without a fingerprint, which the gateway dropped, so it broke nothing. Two rules had no test: persisting a vote in a known term, and keeping lost batches
until the standby has their rows.

- A mutant names no file, and whitespace is free, so moving code needs no edit. `go test` checks that each matches once, and compiles each
  package with all of its mutants: 4 s with a warm build cache.
- The vote mutants call the product's own constructor, so they get any new field.
- A catch counts only if the same seed passes without the mutant.

Any commit changes what a seed does. These mutants were too rare for a sweep that must not fail by chance, and now name a package test:

| Mutant | First failing seed |
|---|---|
| A bound read does not confirm the leadership | None of 600 |
| The sequencer is trusted without a majority | 491 |
| A validation below the checkpoint succeeds | 253; no package test caught it, so one was added |
| Reads do not confirm the leadership | 240 |
| Each gateway chooses its own late participant | 151 |
| A restored disk is trusted | 8, and 86 on a later commit |
| Any leader accepts a bound read point | 77 |
| A new leader votes without a fresh epoch | 50 |

The others get 3,000 seeds. Most fail within 30; the slowest needed 273.

The race detector runs only on packages that share memory between goroutines. It made the tests of `shard`, a single-threaded actor, take 145 s instead of 12 s.

Seed 7201434 of `TestStandbyDiskLosses` was the monitor's fault. A restored disk published the site's initial state, which no node had published
before, and the monitor took each unseen version for the newest. It now ignores a state below that of a running node.

## From 260 CPU-minutes to 7

The first whole run took 260 CPU-minutes and reported two failures. Both were first read as survivors, but seed 185 of `TestLostHistory` failed
without any mutant. A node was paused, lost the control leadership and regained it, and kept its count of zero pending entries
while the other leader had merged 31. The count now belongs to one control term.

The kinds of `TestLostHistory` that cannot catch a mutant ran all 3,000 seeds, even after another kind had caught it. A sweep now runs
its seeds in order on one core, ends at the first failure, and gets 300 seeds. A first failing seed says little about the rate, so each sweep
was run up to its fourth failure within 150 seeds:

| Mutant | Failing seeds |
|---|---|
| A checkpoint omits outcomes | 110; on an earlier commit, 7 |
| A row diff trusts timestamps | 37 |
| Votes are reported beyond the lag limit | 6, 97, 119, 135 |
| Replay repeats checkpointed mutations | 1, 11, 37, 103 |
| A checkpoint omits undecided prepares | 1, 20, 55, 66 |

These now name package tests, as do eleven that were caught late or only by a late kind. Of 55 mutants, 21 still use sweeps, and fail by seed 12.
`scripts/break-rules.sh` took 2 min 40 s on four cores, or 6.7 CPU-minutes (one run; 16 of the mutants were in the build cache).

The test of restored prepares passed with its mutant in three drafts. A checkpoint contains a prepare only if its mark precedes the decision,
and needs it only if the commit is above the checkpoint.
