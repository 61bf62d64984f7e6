# A node that restarted during a link outage stopped the writes of its shards, although other nodes admitted them

**Found by** CI: the setup of `job-blocked-by-rollback` once deleted no row after a rolling restart and a cut of the link.
On a loaded machine, that setup stalled in 3 of 122 runs.

**Cause.** A node admits no write before it has measured the standby's lag (P6), which needs the link. In those runs, two nodes had not when the link was cut, up to a second after their start.
They answered `THROTTLED`, which clients retry at the shard's leader. The third node still committed. The stall therefore began up to 80% of the lag limit too early.

**Fix.** Such a node answers `UNAVAILABLE`, so the client tries another. It answers `THROTTLED` once its first epoch is 80% of the limit old, because the lag of every node is then at least that.

**Wrong guess.** A stall after a restart with a working link. The first put after each of 12 restarts took 33 to 155 ms, including the start of the command.

**Since then.** A restarted node [takes a peer's measurement](restarted-primary-refuses-writes.md).

**Tests.** The scenario `restarted-node-holds-clients`, and `TestUnmeasuredLagThrottlesOnceNoNodeCanAdmitWrites`.
