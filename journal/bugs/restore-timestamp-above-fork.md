# `restore --to timestamp:N` of a lost commit succeeded without that commit if the log had no gap

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After an ordinary forced failover, the command reported timestamp N, and the rows lacked the write of commit N.

**Cause.** Within one chain, the timestamps between a fork and the new timeline's first epoch counted as covered.

**Fix.** A timestamp in that range must name a logged commit, as one after a gap must.

**Cost.** One more segment header is read.

**Tests.** Scenario `restore-timestamp-above-fork`.
