# A cut-off or removed node reported its own view as its site's state

**Found by** an independent tester (a model), on the status page, in a browser.

**Symptom.** Its page and log called a serving primary unavailable, and advised `node recover`. A node without a majority also blamed standby lag, and advised `standby suspend`.

**Cause.** Every rule took a status for the truth, although a node cannot tell dead peers from its own isolation. The lag also grows when the primary itself closes no timestamps.

**Fix.** A node that has lost peers and the control leader, or has withdrawn, reports "as seen by node N" and refers to `status`, which advises `node recover` only for nodes that do not answer it either. A node outside its site reports only `non_member_node`. Lag is no finding while a leader is missing.

**Cost.** The text of those findings has changed. A withdrawn node now always fails `/readyz`.

**Tests.** `health`: `TestCutOffNodeSpeaksOnlyForItself`, `TestRemovedNodeReportsOnlyItsRemoval`, `TestLeaderlessShardIsNotBlamedOnStandby`, `TestSilentNodeAdviceFollowsItsSite`.
