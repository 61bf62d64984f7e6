# A commit that is sent again after a restore is both live and exported

**Found by** the simulator, once a model had extended its checks to runs with lost history. The bug is open, and has not been reproduced on processes.

**How it shows.** The primary is restored to before a commit that the standby has, and the client sends the request again. After the repair, the transaction is live at one timestamp and has a reconciliation entry at another: 7 of 100 seeds.

**Cause.** The restored primary has lost the outcome, and commits the request again. The export takes only inherited commits for shared ones.

**Fix.** None has been tried.

**Test.** `TestRepeatedCommitAfterRestoreTakesEffectOnce`, as an expected failure.
