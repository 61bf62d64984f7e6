# If both control leaders lost the other site, reads and writes stopped

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** The other four nodes reached each other, but no node drained, and `status` blamed the whole link.

**Cause.** A node probed only in reply to a heartbeat, which only control leaders send. So no peer had better contact.

**Fix.** A primary's nodes probe on a timer. Its control leader drains, and the successor's heartbeats then make the standby's drain.

**Cost.** The probes continue while the link is down.

**Tests.** The scenario `both-control-leaders-lose-link`.
