# With a lag limit of 1 s, a standby's feed never got history from the primary

**Found by** the simulator: `TestStandbyOutages`, seed 210253 at d31c6704. `TestChangeFeeds` had the same symptom with seed 120211 at c57cea32.

**Cause.** A primary sends no history across the link while the lag is above a quarter of the limit. That was 250 ms, and the healthy standby lagged by about 300 ms for good.

**Fix.** The threshold is at least 600 ms. Seed 210253 passes with only that change.

**Test.** `TestHighLagLiesBetweenHealthyLagAndRefusal`.
