# A partial partition left transactions in doubt until it healed, if the withdrawn leader had only draining followers

**Found by** two independent testers (models), on commits and on recorded histories.

**Symptom.** With a slow disk on node 3 and the link 1-2 cut, commits stayed undecided for the rest of the run. With five nodes, the cut links 1-2 and 3-5 stopped all writes.

**Cause.** A leader never handed over to a draining follower, even if it had withdrawn and some nodes could not reach it at all.

**Fix.** Heartbeats say whether a node has withdrawn. A withdrawn leader without another successor hands over to a draining follower. If it reaches only a withdrawn one, and a voter is
unreachable, it hands over to that one, which passes the leadership on. Rotating the gateway that resolves a transaction was not built: it would not restart the watermark.

**Cost.** A slow node can lead during a partition. No format changes, but a node of an earlier release does not report that it has withdrawn.
Three or more cut links can still withdraw every replica of a shard; that needs messages to be relayed through a third node.

**Tests.** `TestWithdrawnLeaderHandsOverToDrainingNode` and `TestTwoCutLinksLeaveEveryShardReachable` in the simulator.
