# `node recover` timed out beside a lost node that ran again

**Found by** an independent tester (a model), on rejoins. A second trigger was known from reading.

**Symptom.** A former primary had lost the disks of all three control replicas, and those nodes ran again, empty. `node recover --lost 1,2,3` failed after 30 s with "every node other than [1 2 3] must be running".
The site could not rejoin, and exported none of 12 lost commits. The command also timed out if a node in `--lost` ran with the control group's most current replica.

**Cause.** A running node answers surveys, so its replica can be the best survivor. Among empty control replicas, which tie, it can too.
Only a node with an order re-forms a group, and a lost node got one only once it had a control leader.

**Fix.** A lost node also counts as active if it has the site's state and every survivor hears it. It is omitted from all orders, so that a partition cannot let both sides re-form a group, and gets the order itself.
A timeout now names the dead nodes for which the surveys wait.

**Rejected.** An order for every lost node that replies. One that is cut off from the survivors would re-form the control group a second time.

**Regression.** An independent tester (a model) read that the omitted nodes no longer entered the site's `given_up_nodes`. Beside a dead lost node, the earlier disk of a running one then counted as a survivor's, and trusted itself.
The order now names them in `active_lost_nodes`, which only that list uses. A node of 4ec7aff2 ignores the field.

**Cost.** If such a node stops during the command, the command times out and must be repeated.

**Tests.** `rejoin-without-control-replica`, `TestRecoveryOrderReachesActiveLostNode` and `TestRecoveryGivesUpDiskOfActiveLostNode`.
