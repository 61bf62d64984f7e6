# A large commit starves behind medium commits that are refused too.

- **Found by** an independent tester (a model), on locks and admission. 15 MiB were refused for 30 s beside 24 callers that committed 3 MiB each.
- **Cause:** the 2 s of [the gateway's reservation](large-commit-starves.md) start again whenever it passes to another commit, however long that has retried.
- **Fix:** the gateway records the first refusal of up to 256 commits. Size classes, one per power of two, share the unchanged rate of exceptions by start-time fair queueing.
  The oldest commit of a class goes first, and the next grant does not wait for its retry.
- **Limit:** a commit still waits for the older ones of its class, at 16 MiB in 5 s at most.
- **Tests:** the scenario `large-commit-starves-behind-medium`, and `TestOversizedCommitWaitsOnlyForOlderOnesOfItsSizeClass`.
