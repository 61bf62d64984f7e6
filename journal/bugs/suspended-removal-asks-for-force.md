# `node remove` after `standby suspend` asks for `--force` while a reconciliation entry is pending

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After a finished rejoin, one of the standby's two nodes dies. After `standby suspend`, `node remove` declares it lost, and then fails with "may hold lost commits". Every lost commit has its entry.

**Cause.** `acceptIfAllExported` did not set `Force` while the lag limit was lifted. The standby's new control leader has no report of the dead node's shards, and refuses while the primary records tombstones.

**Fix.** Whatever the limit, the command sets `Force` if the primary has a visible cut on its timeline. The standby has then rejoined, and has sent its counts.

**Rejected design.** Setting `Force` under every lifted limit could lose commits, because the primary also counts none before it has heard of the rejoin.

**Cost.** None. A primary that has no current counts of the standby, as after its own restart, still refuses.

**Tests.** Scenario `suspended-removal-asks-for-force`.
