# `site detach` leaves two writable sites

**Found by** an independent tester (a model), on automatic failover.

| Trigger | Cause | Fix |
|---|---|---|
| Stopping the primary for the command starts an automatic failover. | The standby refused its consent, and the override cancelled that refusal. | The override covers no site that answers. |
| The stopped primary boots again after the standby was detached. | The witness had kept running, and granted it leases. | The result is read-only while the other site is silent and the witness accepts connections. |
| A link heals after the standby has given its consent. | A heartbeat from before the stop withdrew the consent, and an automatic failover followed. | Only a summary that returns a later notice withdraws it. |
| A majority of `--lost` nodes boots. | The standby took that for an undo, and granted leases. | It neither votes nor grants until all nodes are back, and the witness must be stopped for such a detachment. |

A record of the detachment in the witness was rejected: its disk is not trusted, and a stop ends its vote just as well.

**Tests.** `TestOnlyRunningSiteEndsConsentToItsDetachment`, and the scenarios `detach-overrides-refusal` and `detach-ignores-witness`.
