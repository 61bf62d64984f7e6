# A low lag hid that the standby had not been promotable for hours

**Found by** a review (by a model) of the outage logs.

**Symptom.** With a dead standby node, the lag stayed low, and nothing said for how long a promotion had been impossible.

**Cause.** The lag measures durable receipt, which outage logs provide without the rows.

**Fix.** `status`, the status page and `plimsoll_standby_unpromotable_seconds` report that time on both sites. The manual names `outage_log = "0"` as the setting that refuses writes instead.

**Failed attempt.** Passing the time from leader to leader lost it when a restarted node won the election, so outage logs now record it (version 5).

**Cost.** Three fields.

**Test.** `sim`: `TestStatusReportsTimeWithoutPromotableStandby`.
