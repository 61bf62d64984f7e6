# A site that awaited replicas listed whole transactions twice, as incomplete

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After one survivor was detached, about 30 transactions had two incomplete entries each.

**Cause.** The read repair that joins undecided parts committed like a client, which the site refused, and its error was discarded. `ListLostTransactions` never ran it.

**Fix.** Repairs commit like merges, whatever the lag limit and the replica count are. A failed repair is the summary's `incomplete_reason`, which `list` and `export` print. A page with a pending undecided entry runs the repair first.

**Cost.** Such a page scans the whole log.

**Tests.** `TestListJoinsPartsWhileWritesAreRefused` and the scenario `detached-survivor-exports-twice`.
