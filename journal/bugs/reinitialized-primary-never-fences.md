# A reinitialized primary never noticed its lost history if its initial nodes had been removed

**Found by** an independent tester (a model), on the fixes to refills and membership.

**Symptom.** After `init` and `standby suspend`, the empty primary kept acknowledging writes with a working link, and `rejoin` was refused. The check of instance IDs had introduced this.

**Cause.** The standby accepted a new instance only from a recorded member, and `init` recreates the initial members. It answered with a detachment, so no history check ran.

**Fix.** `failover.IsUnlistedPrimary` accepts a new primary instance from a removed node, but only while the attached instance is silent. On a standby, the displaced instance can return in the same way.

**Cost.** A removed node that is initialized again during an outage of the link takes the attachment. A primary that is affected needs `standby attach` to get its standby back.

**Test.** `control`: `TestStandbyAcceptsPrimaryReinitializedOnRemovedNode`.
