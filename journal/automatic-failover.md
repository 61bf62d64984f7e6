# Automatic failover

## The problem

A lost primary site stayed down until an operator acted. The target is a commit within 7 s at a delay of 5 s.
[The arbiter record](arbiter.md) already makes any promotion safe, so what remained was when to start one: each needless promotion gives up acknowledged commits.

## Who counts as heard

| Option | Result |
|---|---|
| The primary's control leader, through its summaries and lease requests | A site whose disks hang, or that is starved, has no leader, and recovers with every commit. It would be replaced. |
| The progress of the cut | One dead shard or a slow standby would start a failover. |
| **Any node of the primary** | Chosen. Every node already probes the standby's nodes and the witness, without touching a disk. |

The price: a primary that has lost its majority but keeps one node is not replaced. An operator then chooses between `node recover` and `promote`.

The witness reports a silence only for the time in which it has heard the standby without a gap. Otherwise, after its own pause or outage beside a cut link,
the first site to reconnect would decide. The standby measures on the failure detector's clock, which leaves out its own stalls.

## Who decides

| Option | Result |
|---|---|
| The witness refuses an automatic claim while it hears the primary | A proposal cannot be withdrawn, so the refused standby would grant no leases until the sites met. |
| A separate procedure | It would repeat the checks of `promote`, and drift from them. |
| **The control leader sends itself the operator's requests** | Chosen. `Start` applies every check of `promote` and `rejoin`, and `autofailover.go` only adds conditions. |

Those conditions are checked again before the claim and before the fork. Without that, a standby whose claim loses against the primary's suspension
would claim the next generation, as an operator's promotion does. A primary that returns within the claim's one-way delay is still replaced.

"No second failover before the catch-up" needed no rule: a promotion lifts the lag limit, and a lifted limit disarms the standby.
Each site replicates its nodes' settings, so that the standby still knows the primary's when that is gone.

## Results

`drill auto-failover` with a delay of 5 s, one run each, on 8 cores of a shared machine. Each run has a kill and a pause of the primary site, and the worse one counts. Both runs verified.

| Offered commits/s | First commit | 95% of the rate |
|---|---|---|
| 20,000 | 5.5 s | 5.9 s |
| 50,000 | 5.7 s | Not reached: those cores committed about 43,000 a second before the fault. |

`drill lose-standby-site` at 20,000 a second refused no write. 32 blocking callers of one Go client were back at their rate within 7 s of a pause, each with one unknown outcome.

## A handover without the link

A standby that had taken over through the witness refused writes, because its gateways had never measured a lag.

| Option | Result |
|---|---|
| Lift the limit in that case | It gives up the bound on the loss without the operator's consent. |
| Each gateway counts from its own news of the timeline | One that restarts or was paused would acknowledge commits for another lag limit. |
| **The sequencer sends the timeline's age with each epoch** | Chosen. Writes go on for 8 s, as after any link failure. Only the node that has proposed the timeline knows its age. Keeping that in the leadership failed, because every new timeline causes an election. |
