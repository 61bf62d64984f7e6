# `site detach` retracted confirmed commits with only a warning

**Found by** reading, and shown on processes by an independent tester (a model).

**Symptom.** A standby node was down while outage logs confirmed 30 commits, which a feed delivered. After the primary's loss, the standby was detached with all three disks, and none of them was live.

**Cause.** The plan warned of outage logs, diverged replicas and a second majority's spooled pages, and `--force` converted the disks anyway.

**Fix.** Those three are `Plan.ConfirmedLosses`. The command refuses before it changes anything or asks the other site, and names the catch-up that keeps the commits live. Giving them up takes
`--allow-confirmed-loss`, because every lost primary already needs `--allow-unreported-loss`. Damaged tables still only warn: no step recovers their rows, and the result is read-only.

**Failed.** The first advice was only to run the nodes. A whole standby that restarts without its primary waits for its observers, so it catches up only in a promotion.

**Rejected.** Applying the logs during the detachment, which would need them on the replica's machine.

**Cost.** One more step or flag for such a site.

**Tests.** The scenario `detach-retracts-confirmed-commits` follows the advice, and requires 30 live commits. `detach-drops-outage-logs` and `second-detach-drops-outage-logs` pass the flag.
