# A consumer that followed the feed from its own snapshot could hold rows that a promotion then lost

**Found by** an independent reviewer (a model), on the documented guarantees.

**Symptom.** The consumer read a row, and after the promotion its feed ended with `ErrHistoryDiverged`. Only `watch --snapshot` waited for the standby first.

**Cause.** The feed delivers only what the standby has, but a snapshot of the primary had everything.

**Fix.** While the lag limit is in force, the gateway answers a new pin once the standby's cut covers it. `unconfirmed` skips it, and the commands that must work beside a stalled standby set that.

**Cost.** Opening a snapshot takes as long as the standby's lag, and fails while the standby is stalled. It starts at deployment version 3.

**Tests.** Scenario `consumer-snapshot-has-lost-rows`.
