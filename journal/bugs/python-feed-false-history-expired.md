# A Python feed reported expired history that the primary had

**Found by** reading, and shown on processes by an independent tester (a model), on the clients.

**Symptom.** The standby lacked the position, the link was cut, and the primary had no free feed for 15 s. The feed ended with `HistoryExpiredError`, whose remedy skips commits.

**Cause.** `THROTTLED` answers used up the other site's three attempts, and the first site's second refusal was final.

**Fix.** The feed stays on a throttled site after the other has refused, as in Go and Java.

**Test.** The scenario `python-feed-false-history-expired`.
