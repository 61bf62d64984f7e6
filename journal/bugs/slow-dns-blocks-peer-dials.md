# With one of two name servers down, a restarted standby did not reconnect, and all writes stopped

**Found by** an independent tester (a model), on reports.

**Symptom.** 60 s after the restart, the primary still refused every write.

**Cause.** The connect timeout of 0.5 or 1 s included the lookup, which took at least 1 s in every attempt.

**Fix.** `tcpdial.Dial` starts the timeout when the lookup has ended. A cache of addresses was not built: it does not help a process that has just started, and delays a change of address.

**Cost.** While a name server is down, each new connection waits for the resolver's timeout.

**Tests.** Scenario `slow-dns-blocks-peer-dials`.
