# A standby that `standby attach` had replaced still confirmed commits, and took the change stream from the attached one

**Found by** three independent testers (models): on operators' tools, on failover, and on earlier leads.

**Symptom.** The old standby kept running, or booted again. With the same site name, it satisfied the lag limit while the attached one was down, so a promotion lost commits
that spanned 29 s under a limit of 10 s. With another name, both subscribed to each shard in turn, which restarted the streams until all writes were refused.

**Cause.** A cross-site heartbeat was accepted by its site name, and rewrote the members. Stream acknowledgments, refill requests and term requests were accepted from any node.

**Fix.** Each site replicates a random instance ID, and `standby attach` revokes the previous one. `failover.IsAttached` accepts the recorded instance, or a new one from a member.
A revoked instance returns only through another attachment with its addresses. Shards ship only to members, and a replaced node gets no term, feed or lost batch.
A site that is not attached is told so. It then refuses to change roles while the other site answers, and assumes no lag limit.
If it is promoted anyway, the primary fences itself and takes it for the other site, because two primaries would be worse.

**Rejected.** Member IDs alone reject a node that joined during an outage of the link, and accept reused IDs. Revoking an instance for good would lock out a standby that is attached again with its disks.
The peer handshake cannot check membership: a removed or replaced node learns its state over that connection, and an old disk learns of new members.

**Cost.** 9 bytes in each cross-site heartbeat, and the sender's address in those with a whole summary. A new standby node receives nothing until the primary has recorded it.
Two running nodes with one ID still displace each other's connections, although only the attached one confirms commits.

**Tests.** `control`: `TestReplacedStandbyConfirmsNothing`, `TestStandbyKeepsItsAttachmentWithOtherNodesOrDisks`, `TestPromotionOfReplacedStandbyFencesPrimary` and `TestReplacedStandbyIsGrantedNoTerm`. `shard`: `TestReplacedStandbyReceivesNoCommits`.
