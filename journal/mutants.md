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
