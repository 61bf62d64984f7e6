# `watch --until` exited with 0 when it was interrupted early

**Found by** an independent tester (a model), on the clients.

**Symptom.** A script took a part of the period for all of it.

**Cause.** An interruption was the normal end of every feed.

**Fix.** It is an error if the feed has an end.

**Cost.** None.

**Tests.** Scenario `interrupted-watch-reports-success`.
