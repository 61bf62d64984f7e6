# One node that could not send to the other site stopped all reads and writes of the primary.

- **Found by** an independent tester (a model), on the loss window and the read lease.
- **Symptom:** a control leader lost its messages to the other site, and still received. Writes stopped at the lag limit and reads with the lease, and `status` named no node.
- **Cause:** a node drained only if it heard nothing from the other site.
- **Fix:** from deployment version 3, every node answers the other site's heartbeats with a `LinkProbe`, and only the reply counts as contact. The existing rule then drains a node that lacks contact while a peer has it.
- **Rejected:** draining a control leader when the other site reports a silent link. That misses shard leaders, and moves the leadership in a circle while the whole link is cut in one direction.
- **Cost:** each node exchanges at most seven small probes a second. Below version 3 such a node still stops writes.
- **Tests:** the scenario `mute-control-leader-stops-reads`, and `TestNodeThatCannotSendToOtherSiteHandsOver`.
