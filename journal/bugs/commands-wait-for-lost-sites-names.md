# `promote --force` and `reconcile` waited 20 s for the host names of a lost site

**Found by** an independent tester (a model), on the fixes to jobs, transactions and timelines.

**Symptom.** With the primary's name servers gone, each command took 20 s instead of 1 s. No release had this bug.

**Cause.** Two fixes combined: commands [wait for both sites](list-from-replaced-primary.md), and a node's timeout [excludes its lookup](slow-dns-blocks-clients.md).

**Fix.** Once one node has replied, the others get 2 s, lookups included. A search for the standby does not wait for the primary.

**Cost.** None.

**Tests.** `adminclient`: `TestLookupThatNeverEndsDoesNotDelayTheOtherSitesReply`.
