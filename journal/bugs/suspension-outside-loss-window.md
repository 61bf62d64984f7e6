# A promotion reported a loss window that was too short after `standby suspend`, restored disks or a second promotion

**Found by** a model that read the manual's caveats. An independent tester (a model), on failover, showed it on processes.

**Symptom.** The link was cut, and the operator followed the first runbook. The standby later reported a window of one lag limit, and had lost commits from after its end.
Disks from before a suspension did the same, and so did restored disks with a slow clock. If the fenced old primary was promoted too, its commits were outside an `EMPTY` window.

**Cause.** The standby took the limit and the fence in the primary's last summary as permanent, and the primary could end both alone. The end of the window also used the standby's clock.

**Fix,** from deployment version 3 (`failover/suspension.go`).

- A primary replicates an announcement before `standby suspend`, `node remove` or its own promotion lifts the limit. It continues once the other site has confirmed that over the link.
- Without the link, the command records a notice in the standby on its own connection. A notice opens the window until the primary has replicated and returned it, and that summary is later than the announcement.
- A standby starts a notice after each gap in its control leadership, which covers downtime, pauses and restored disks. The primary dates its answer, and that time replaces the standby's clock.
- A standby without a control leader cannot replicate a notice. Half of its voters end their term instead, so only a new leader can promote it. One of two machines is enough.
- Otherwise the command needs `--allow-unreported-loss`. `standby suspend` refuses even that if it sees that the primary has been replaced.
- `rejoin` reports the window of a timeline that it abandons.

**Rejected.**

- Recording in the standby first. The primary can return that notice before it gets the request, and the link can fail in between.
- Taking a refused connection for a stopped standby. A firewall refuses connections too, and a stopped standby may have been promoted before.
- A notice for every election. The leadership can return to its preferred node 2 s after a start, which would open the window of an ordinary failover. A leader now continues the previous term's.
- Always reporting an open end. That is true after an override too, but gives up the bound of every ordinary failover.

**What remains: the window after an override.** In run A the primary dies at time t. In run B it is only cut off from the standby at t, and so is the operator, who lifts the limit and commits for an hour.
The standby receives the same messages in both runs, so it reports the same window. If that has an end, B can pass it. So one must go: the bounded window of A, or the primary's ability to continue alone.
The override lets the operator choose. A window that was reported before a second promotion cannot be extended either. `rejoin` still exports those commits.

**Cost.** `standby suspend` takes a round trip more, and needs the flag while the standby is down. So does the promotion of a fenced primary whose other site is silent.
A standby with such a gap during the primary's silence reports an open end, and so does one for 30 s after an abandoned command.

**Found on the way.** Each notice changes the primary's state. A rolled-back control majority whose nodes had learned such a state could change nothing, not even suspend (`TestLostHistory`). It now adopts a state that differs only in that.

**From version 4,** [the arbiter record](../arbiter.md) replaces the announcement. The override is ignored while a witness answers. Without one it states that the other site is stopped, which run B contradicts.

**Tests.** `sim/losswindow_test.go`. The scenarios `suspension-outside-loss-window`, `suspend-without-standby-answer` and `suspend-on-replaced-primary`.
The acceptance test and the simulator check the window as it was reported.
