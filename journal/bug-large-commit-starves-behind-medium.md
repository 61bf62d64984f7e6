# A large commit starves behind medium commits that are refused too.

- **Found by** an independent tester (a model), on locks and admission. 15 MiB were refused for 30 s beside 24 callers that committed 3 MiB each.
- **Cause:** the 2 s of [the gateway's reservation](bug-large-commit-starves.md) start again whenever it passes to another commit, however long that has retried.
- **Status:** open.
- **Test:** the scenario `large-commit-starves-behind-medium`, an expected failure.
