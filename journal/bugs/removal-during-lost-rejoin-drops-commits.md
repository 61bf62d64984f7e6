# During `rejoin --lost`, `node remove` gave up an intact disk's unexported commits without `--force`

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** A site with one replica rejoined with `--lost 4`, and its control leader stopped during the export. `node remove` of both nodes succeeded. In two runs, only 35 and 37 of the 45 commits on intact disks got an entry.

**Cause.** The removal exempted every unreported shard during such a rejoin, because the site cleared its list of lost nodes at the fork. A new control leader has no report of a dead node's shards.

**Fix.** `SiteState.lost_nodes` stays until the rejoin ends, and only the shards of those nodes are exempt.

**Cost.** If a control leader of an earlier release has forked, the list is empty, and the removal of the lost node needs `--force`.

**Tests.** Scenario `removal-during-lost-rejoin-drops-commits`, and `TestRemovalDuringRejoinExemptsOnlyShardsOfLostNodes`.
