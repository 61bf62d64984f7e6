# A standby node that returned empty stopped all writes

**Found by** an independent tester (a model), on the standby.

**Symptom.** All standby nodes restarted, and one had an empty disk. The primary refused writes until its refill had ended.

**Cause.** A log opened only for a node that had counted as dead.

**Fix.** Under an enforced limit, it opens for any replica that cannot take the stream: one without a leader, with a stale base, or that needs a refill below the cut. A slow replica still throttles the writes.
A node that alone has lost the primary stopped the writes in the same way. Its shards now keep their logs until it has contact again, and it holds none.

**Tests.** `TestWritesOutlastStandbyFault`, and the scenario `empty-node-gets-no-outage-log`.
