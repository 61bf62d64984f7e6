# A job skipped its wait for the standby because one cut-off node remembered a lifted lag limit

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** `import` succeeded just after the link had failed, and the promoted site had none of its rows.

**Cause.** Any node's status counted, even that of a node without a control leader.

**Fix.** Such a node is ignored.

**Cost.** None.

**Tests.** Scenario `job-trusts-cut-off-node`.
