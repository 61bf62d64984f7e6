# `Watch` returned a final error although the other site had the position

**Found by** an independent tester (a model), by reading the client's code.

**Symptom.** One site answered `HISTORY_EXPIRED`, or a standby `HISTORY_DIVERGED`. If the first attempt on the other site was throttled or unavailable, the feed ended with that error. It was shown against scripted servers.

**Cause.** The retry returned to the first site, and its second refusal counted as that of the other site.

**Fix.** After a refusal the feed stays on the other site: for `RetryTimeout` while that is throttled, and for two more attempts while it is unavailable.

**Cost.** A true final error comes two attempts later if the other site cannot answer.

**Tests.** `TestWatchAsksBothSitesBeforeFinalError` in `client`.
