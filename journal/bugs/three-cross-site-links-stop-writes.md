# Three failed links of nine between the sites stopped all writes

**Found by** an independent tester (a model), on link faults.

**Symptom.** Each primary node had lost a different standby node. Writes were refused at the lag limit.

**Cause.** A node [drains](cross-site-pair-stops-writes.md) only if a peer reaches more of the standby. None did, and no placement of the leaders was searched for.

**Fix.** From deployment version 5, a primary's node sends its messages for a standby node that it does not reach through a peer that does. A forwarded probe gives the standby node the reverse route. `status` names the link.

**Cost.** Such a route shares one connection among all shards, which carries about 15 MB/s at a round trip of 120 ms. A node may now forward messages in the name of a node of the other site to its own site.

**Tests.** `TestWritesSurviveFailedConnectionsOfAllPrimaryNodes` in the simulator, and the scenario `three-cross-site-links-stop-writes`.
