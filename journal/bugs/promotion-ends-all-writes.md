# `promote --force` fenced a healthy primary, and then no site accepted writes

**Found by** a reviewer (a model), who used the product as an operator would.

**Cause.** A standby with one node cannot hold the old primary's three replicas, so it serves only reads after a promotion. Only the dry run said so beforehand.

**Fix.** The command refuses if the replicas do not fit, and the old primary answers as one or the standby still hears it. Refusing always was rejected: after the primary's loss, a read-only promotion takes nothing away, and is the way to grow to three replicas before the first write.
The wait for a dead primary's silence costs time only in the case that ends without writes anyway.

**Limit.** A primary that only the witness reaches counts as lost.

**Test.** `e2e`: `TestPromotionThatEndsAllWritesSparesWorkingPrimary`.
