# A resent range delete with a failed condition made its node panic.

- **Found by** a sweep of `TestRangeDeletesUnderFaults`, before any release had range deletes. An earlier sweep of 150 seeds had passed.
- **Cause:** a duplicate that finds its transaction running on the gateway waits for the outcome, and never lists its ranges. It still checks a failed condition on the other shards (C9). The commit chose a result's handler by whether its expansion was complete, so it took those verdicts for pages of keys.
- **Fix:** the handler follows from whether the failure check has started.
- **Test:** `TestRangeDeleteThatJoinsItsDuplicateChecksTheFailedCondition` in `gateway`.
