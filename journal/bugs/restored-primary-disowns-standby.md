# A primary restored from before `standby attach` disowned the current standby, which then refused its promotion

**Found by** an independent tester (a model), on the fixes to refills and membership.

**Symptom.** `status` reported only "not attached". After `standby suspend`, the primary served overwritten values with a working link. The check of instance IDs had introduced this.

**Cause.** The primary could not tell a standby that it had replaced from one whose attachment it had lost.

**Fix.** A site counts its attachments, and the other site repeats that count with the instance ID. A primary that hears a higher count than its own has lost history (`failover.HasLostAttachment`).
It fences itself and takes the sender for the other site in one state change. While it is fenced for lost history, no cut confirms its commits.

**Rejected.** Summary versions prove nothing, because a restored primary can pass them.

**Cost.** Five protobuf fields, which earlier releases ignore. All are zero until `standby attach` has run.

**Tests.** `control`: `TestPrimaryThatHasLostAnAttachmentFencesItself` and `TestStandbyReplacedByLaterAttachmentDoesNotFencePrimary`.
