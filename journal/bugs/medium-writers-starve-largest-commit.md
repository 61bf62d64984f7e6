# A commit of 16 MiB times out beside other callers' medium commits

**Found by** an independent tester (a model), on the shares of callers.

**How it showed.** On one node of 512 MiB with TLS, four tokens wrote 15 kB, 200 kB, 400 kB and 1 MiB in closed loops. A fifth sent one commit of 16 MiB at a time, and 5 of 10 missed their deadline of 30 s.
Beside the writer of 15 kB alone, 0 of 14 did. The cluster and its load shared one core of a busy machine.

**Cause.** When memory is short, size classes share the gateway's rate for oversized commits. After a grant of 16 MiB, every other waiting class gets 16 MiB first, which takes 5 s per class.
[Commits that are admitted without a refusal](large-writer-stops-medium-commits.md) delay the next grant and count for no class, so a round takes up to twice as long.
The bug is older than those: at 94bbc485, 4 of 11 commits failed.

**Open.** No fix has been tried.

**Test.** `TestLargestCommitIsAdmittedInTimeBesideMediumWriters` is the expected failure. On a simulated clock, the second commit of 16 MiB is refused for 30 s beside three size classes, and admitted in time beside one.
