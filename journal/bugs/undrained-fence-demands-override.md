# A promotion just after a primary's fence for lost history asked for the override

**Found by** the scenario `apply-all-overwrites-after-lost-history` on a busy machine, and by a reviewer (a model), on another scenario.

**Symptom.** `status` reported lost commits and advised `promote --force`. That command was refused, and advised `--allow-unreported-loss` although the other site was running. A few seconds later it succeeded without the flag.
With a link of 150 ms and the command directly after the finding, it showed in 2 of 12 runs.

**Cause.** Until it is drained, such a fence may follow a recovery, so the standby assumed a second majority. It treated that passing state as a final refusal.

**Fix.** While the link works, the command and a running promotion wait up to 5 s for the drained fence (`mayAwaitRemoteDrain`). None of 12 runs failed then.

**Cost.** A refusal beside a site that cannot drain comes 5 s later.

**Test.** `TestPromotionAwaitsDrainedFenceBeforeItNeedsOverride`.
