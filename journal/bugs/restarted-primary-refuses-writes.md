# After a rolling restart behind a cut link, the primary refused writes far below the lag limit

**Found by** a model, by reading, and reproduced by an independent tester (a model), on real processes.

**Cause.** A gateway measured the lag only from a cut that advanced after its start.

**Fix.** Until it has a measurement, it asks one peer per tick. It dates the answer from the sending of its query, and adds 2% for the clocks' rates, so the lag is never too low.

A restart of all nodes at once [still refuses writes](../startup-limits.md).

**Tests.** The scenario `restarted-primary-refuses-writes`. `gateway`: `TestPeerLagIncludesItsDelay`.
