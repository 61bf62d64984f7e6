# A copy from before a switchover revived a replaced primary

**Found by** an independent tester (a model), on the [votes of restored sites](replaced-control-group-inherits-vote.md).

**Symptom.** The standby was promoted behind a partition. Copies of its disks from its time as the primary then started beside the old primary, which served again without any command.

**Cause.** Only a restored group with the standby's role became a new instance. This one fenced itself, kept the instance ID that the record names as the standby, and granted leases.

**Fix.** A restored group also becomes a new instance once it has adopted another site's claim, and that site is no standby.

**Test.** The scenario `former-primary-copy-revives-primary`.
