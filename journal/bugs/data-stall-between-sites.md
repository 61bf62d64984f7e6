# A stalled data path between the sites stopped all writes

**Found by** a model's review of the links, as a lead, and reproduced in the simulator.

**Symptom.** Between one node of each site, control messages passed and change batches did not, as across an MTU black hole. The cut stopped, and writes were refused at the lag limit.

**Cause.** Link probes are small and take the control connection, so the primary's node counted the standby's as reachable. The kernel ended the data connections after 4 s, which the transport reported only within a site.

**Fix.** The transport reports that for the other site too. If the standby's node has replied throughout those 4 s, it counts as unreachable for a minute. The existing rules then drain the primary's node, or route through a peer.

**Cost.** The direct path is tried again every minute, which holds the cut for about 5 s if the fault persists. Below a lag limit of about 7 s, writes are then refused briefly. Both figures are calculated.
A standby node that reads no data for 4 s can make a primary's node drain.

**Limits.** If no node of the primary gets data through to that node, or a connection is slow but makes progress, the replica counts as slow, and writes are throttled.

**Tests.** `TestWritesOutlastDataStallBetweenSites` injects the kernel's timeouts, and `TestSenderAbandonsAConnectionThatMakesNoProgress` gets them from a real socket.
The fault has not run on real processes, because the local cluster's link emulator terminates TCP.
