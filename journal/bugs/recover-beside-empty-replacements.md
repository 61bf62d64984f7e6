# `node recover` needed no witness once empty machines answered for the cut-off nodes

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** Both halves of the primary acknowledged writes, without any override.

**Cause.** [The check for a second majority](recovered-site-votes-twice.md) asked the failure detector, for which a replacement counts as its predecessor.

**Fix.** Every re-formation of the control group counts as leaving a second majority, and the fence records that.

Marking new disks in the heartbeats was rejected: the mark would have to survive restarts, and to end at a time that no node can prove.

**Cost.** One field. Such a recovery always needs every arbiter or the override, and waits for the leases, even if the lost nodes answer. Without a standby, it always needs the override.

**Tests.** Scenario `recover-beside-empty-replacements`.
