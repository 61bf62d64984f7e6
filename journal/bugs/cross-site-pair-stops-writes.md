# One failed connection between the sites stopped all writes

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** One primary node and one standby node could not reach each other. The shards that both led shipped nothing, and the primary refused every write from 8 s on.

**Cause.** A node probed only the other site's control leader.

**Fix.** A primary's node probes all of the standby's nodes, and drains if a peer reaches a strict superset of those that it reaches (version 3).

**Cost.** Up to seven small round trips per second between each pair. It does not help a shard with one replica on the primary, or if each primary node has lost a different standby node. [Routes](three-cross-site-links-stop-writes.md) now cover those.

**Tests.** The scenario `cross-site-pair-stops-writes`, and `TestWritesSurviveAnyFailedConnectionBetweenSites` in the simulator.
