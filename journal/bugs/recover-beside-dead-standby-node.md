# After `node recover` beside a dead standby node, the primary stops

**Status.** Open. **Found by** an independent tester (a model), on outage logs.

**Symptom.** Outage logs stood in for a dead standby node, and the primary lost two disks. `node recover` reported the site as available, and 20 s later it refused writes and reads.
`status` advises `standby suspend`, after which a write succeeded.

**Cause.** The standby follows a new timeline through a rejoin, which waits for the replica of every shard. An outage log cannot stand in for one, and ends with its timeline.

**No fix was built.** A refusal would leave both sites down, because that standby cannot be promoted either. Lifting the lag limit would allow an unbounded loss without consent.
A fix needs outage logs that continue across a fork, and a replica that rolls back when it returns.

**Test.** `recover-during-standby-outage-stops-primary`, an expected failure.
