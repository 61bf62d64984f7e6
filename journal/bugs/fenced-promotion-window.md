# Promoting a fenced former primary reported a loss window that started after lost commits

**Found by** an independent tester (a model), on failover.

**Symptom.** The window began 5 s after a commit that the promotion lost, which was the site's downtime.

**Cause.** It began at the site's fence, although the other site may have been promoted long before that.

**Fix.** A timeline records its start time, and the window begins at that of the other site's first own timeline. After a handover it begins before the switchover did. In any other case it has no start.

**Cost.** Nine bytes per timeline, in a field that earlier binaries ignore.

**Tests.** `failover`: `TestFencedPrimarysLossWindowStartsAtTheOtherSitesPromotion`. The scenario `fenced-promotion-window`.
