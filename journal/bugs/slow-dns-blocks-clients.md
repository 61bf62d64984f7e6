# With one of two name servers down, neither the Go client nor the commands could connect

**Found by** an independent tester (a model), on reports.

**Symptom.** `put --timeout 40s` failed, and `status` said that no node had replied.

**Cause.** The client's dial timeout of 5 s, which equals the resolver's, and the 2 s of a status request included the lookup.

**Fix.** Both start after the lookup, as [between nodes](slow-dns-blocks-peer-dials.md).

**Cost.** `status` takes the lookup's time plus up to 2 s.

**Tests.** Scenario `slow-dns-blocks-clients`.
