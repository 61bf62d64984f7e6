# A stalled data path between the sites stopped all writes

**Found by** a model's review of the links, as a lead, and reproduced in the simulator.

**Symptom.** Between one node of each site, control messages passed and change batches did not, as across an MTU black hole. The cut stopped, and writes were refused at the lag limit.

**Cause.** Link probes are small and take the control connection, so the primary's node counted the standby's as reachable. The kernel ended the data connections after 4 s, which the transport reported only within a site.

**Fix.** The transport reports that for the other site too. If the standby's node has replied throughout those 4 s, it counts as unreachable for a minute. The existing rules then drain the primary's node, or route through a peer.

**Cost.** The direct path is tried again every minute, which holds the cut if the fault persists. With one stalled pair that takes about 5 s, so writes are refused briefly below a lag limit of about 7 s. Both figures are calculated.
A stall shows only on a link that carries data, so stalled paths are found one after the other. With two of them to one standby node, an independent tester (a model), on outages, measured
a cut that stood still for about 10 s every 69 s, and 2.3 to 2.5 s without an acknowledged write at the default limit. P6 allows that refusal.
A standby node that reads no data for 4 s can make a primary's node drain.

**Limits.** If no node of the primary gets data through to that node, or a connection is slow but makes progress, the replica counts as slow, and writes are throttled.

**Tests.** `TestWritesOutlastDataStallBetweenSites` injects the kernel's timeouts, and `TestSenderAbandonsAConnectionThatMakesNoProgress` gets them from a real socket.
No scenario has the fault, because the local cluster's link emulator terminates TCP. The tester ran it on real processes, with `nft` and one network namespace per node.
There, one stalled pair refused no write at the default limit, and neither did two primary nodes that stalled towards all standby nodes.
