# After `node recover` beside a dead standby node, the primary stops

**Found by** an independent tester (a model), on outage logs.

**Symptom.** Outage logs stood in for a dead standby node, and the primary lost two disks. `node recover` reported the site as available, and 20 s later it refused writes and reads.
`status` advises `standby suspend`, after which a write succeeded.

**Cause.** The standby follows a new timeline through a rejoin, which waits for the replica of every shard. An outage log cannot stand in for one, and ends with its timeline.

**Fix.** From deployment version 5, the standby follows without the replicas that are dead or logged, if the fork keeps its cut (O6). Their logs are marked with the old timeline, and new ones start at the cut.
A returning replica reads the former, forks, and reads the latter, so it needs no primary. A fork applies batches that no log has been compared with, so the cut passes the fork in one step.

**Failed attempt.** At first a replica decided by itself that it had the old cut. A resumed one got the new Mode before that cut, and skipped its logs (`TestReplicaWithOutdatedCutReadsOutageLogsBeforeItsMode`).
Now the control leader drops the logs of a fenced site, and the old timeline's last cut comes with the state.

**Rejected.** A refusal would leave both sites down. Lifting the lag limit would allow an unbounded loss without consent. Dropping the old logs would destroy the standby's only copy of confirmed commits.

A replica could miss [only one timeline](second-fork-stops-writes.md) this way. At first it [skipped the logs between two forks](second-fork-drops-outage-logs.md).

**Tests.** `TestWritesOutlastStandbyFaultBeforeRecovery`, `TestReturningReplicaReadsOutageLogsOfBothTimelines`, `TestEvacuationOutlastsRecovery`, `TestCutBesideOutageLogsPassesForkInOneStep`,
and the scenario `recover-during-standby-outage-stops-primary`.
