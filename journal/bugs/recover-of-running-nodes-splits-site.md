# A `node recover` that named running voters let a partition split the site

**Found by** an independent tester (a model), on the [limits of a recovery order](unused-recovery-order-splits-group.md).

**Symptom.** `node recover --lost 2,3 --force` was repeated after those nodes had become voters again, and node 1 was cut off within 1 s.
It served stale reads, and the majority's acknowledged write was rolled back into the reconciliation log.

**Cause.** The order declared running nodes lost. A survivor ignores their messages for 1 s after an order, because those may predate the loss.

**Fix.** `adminclient.RecoverQuorums` omits from the order each node that replies at its start and has a control leader. Surveys then wait for that node's own answer.

**Rejected.** Refusing or omitting every node that replies: a lost node may run with an empty disk, and if it hosted the control group, the order must name it for a survivor to create that group.

**Cost.** If an omitted node stops or is cut off during the command, the command can time out and need a repeat.

**Limits.** The command still trusts `--lost` for a node that it cannot reach, or that has no control leader and [is not heard by the survivors](recover-omits-running-lost-node.md). Commands of earlier releases, and direct calls of `ReformGroups`, omit no node.

**Test.** `recover-of-running-nodes-splits-site`.

**Since then.** [No fork lies below a confirmed cut](../confirmed-cut.md), so the server checks the order too, and a recovery waits out the lease of the given-up nodes (`TestOrderOmitsRunningVoters`, `TestRecoveryOfRunningMajorityLeavesOneHistory`).
