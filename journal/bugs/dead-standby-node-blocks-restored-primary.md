# A dead node of a one-replica standby keeps a restored primary down

**Open.** Found by an independent tester (a model), as a regression in availability of [rule A10](restored-primary-serves-beside-originals.md).

**Symptom.** A node of a one-replica standby was dead, and its outage log ran. The primary started from copies, and served nothing although the witness and the standby's control leader answered. `status` did not name the node.

**Cause.** The host of a shard's only replica grants leases by its own state. If it is only cut off, together with the originals, it keeps them serving. So the standby confirms the copies' claim only once every node has it.

**Changed.** `status` names the silent nodes of a standby that has adopted the claim and not confirmed it. Starting them ends the wait, and so does the override.

**Rejected.** Skipping a node with an outage log allows two primaries: the log shows only that the control leader does not hear the node.
The originals refuse a grant under an older summary than they know, but the standby cannot tell which states a silent node has received.

**Not tried.** A node could stop granting once its state has an outage log for it. If the copies' disks also had the summary that opened the log, the originals would accept none of its grants.
That needs the summary's version in the claim, and a proof for logs that end and begin again.

**Test.** The scenario `dead-standby-node-blocks-restored-primary` is an expected failure, and requires the node in `status`.
