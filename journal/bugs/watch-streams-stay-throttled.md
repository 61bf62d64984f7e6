# After a short outage, a `Watch` with `StreamCount` never resumed beside other feeds

**Found by** an independent tester (a model), on clients.

**Symptom.** After a link cut of 10 s, a feed with 8 streams ended with `ErrThrottled`, although 28 of 32 slots were free.

**Cause.** From the third failure on, all streams went to one node, and only a delivered batch spread them again. No node had 8 free slots.

**Fix.** The attempt after a `THROTTLED` spreads the streams.

**Cost.** None.

**Tests.** Scenario `watch-streams-stay-throttled`.
