# A new feed skipped its first commits

**Found by** two independent testers (models), on the change feed.

**Symptom.** A feed without a token or time omitted its first 2 s beside a paused node, in all three clients. `watch --standby` omitted 10 s beside a dead standby node.

**Cause.** Each node chose the start anew, and the client repeated the request without one until it had a token.

**Fix.** A client fixes the start once, before any round trip: at the newest epoch that it has seen, which every later commit is above. `allows_earlier_start` lets a node lower that to a fork or to
what the standby has confirmed, so the first batch still arrives while the link is down. A node of an earlier release ignores the flag, and waits instead.
The backup's probes ask for a node's present, and keep the old behaviour through `AllowLaterStart`.

**Rejected.** Reporting the start earlier cannot help with a paused node. Asking all nodes first leaves a gap for a client that is cut off. The client's clock would make a gap depend on its offset.

**Cost.** A feed can start about a second before the call, or where its client last had contact.

**Tests.** The scenario `paused-node-makes-feed-skip-commits`. `feed`: `TestUpperBoundStartsAtNewestDeliverablePositionBelowIt`.
