# One caller's large commits got another caller's commits of 20 kB refused

**Found by** an independent tester (a model), on clients.

**How it showed.** A token that committed 20 kB about 32 times a second kept a third of its rate, or less, beside another token's 128 writers of 1 MiB. Most first attempts got `THROTTLED`.

**Cause.** The large commits filled the deltas, so the leaders' write limit fell to 16 KiB. A gateway admitted a larger commit only after 2 s of refusals, whoever had filled the memory.
The refused caller backed off, and then sent too few requests for the [pacer](../fairness-between-callers.md#large-writes) to protect it.

**Fix.** Half of a gateway's rate for such exceptions, 1.6 MiB/s, is divided equally among the authenticated callers that use it, and needs no refusal first. The total rate is unchanged.
In the tester's script, the small caller kept 459 of 481 and 338 of 562 commits in two runs on a busy machine, and 158 of 482 without the fix.

**Cost.** With TLS, a gateway can admit up to 4 MiB at once when memory becomes short, and commits above 2 MiB can be left with half of the rate. Commits within the write limit run no new code.

**Test.** `TestCallerThatWritesLittleIsNotRefusedForAnotherCallersMemory` and `TestImmediateCommitsShareRateWithGrants`.

**Open.** The pacer does not protect a caller that itself sends more than its base quota, about 1 MiB/s per node, in commits above 16 KiB. Without pauses, the same caller kept 2,957 of 15,221 commits beside 16 writers. `TestLargeCommitsArePacedBesideCallerAboveBaseQuota` is the expected failure.
Protecting every caller below half of the largest one's bytes was considered and not built: pacing lowers the largest one's bytes, which would end the protection.
