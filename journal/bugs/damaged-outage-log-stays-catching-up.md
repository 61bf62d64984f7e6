# A damaged outage log counted as a catch-up

**Found by** an independent tester (a model), on status reports.

**How it showed.** With four damaged bytes in a segment and no primary, `promote` and `status` announced a catch-up without end. No node logged the damage.

**Cause.** A holder that could not read the requested batch did not answer, so damage looked like silence.

**Fix.** It answers with an empty page. The replica logs an error and, after 3 s without a usable page, reports the damage. `status` and `promote` name the shard, and advise the refill or `site detach`.
That answer also permits a [refill above the cut](refill-beside-outage-log-ends-cut.md).

**Cost.** None. The damage is still found only when the replica reads the log.

**Test.** `TestDamagedOutageLogIsNamed` and `TestLostOutageLogBelowStalledCutIsRefilled`.
