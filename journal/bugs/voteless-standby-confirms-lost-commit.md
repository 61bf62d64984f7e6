# A standby without a vote confirmed a commit that a promotion had lost

**Found by** an independent tester (a model), on new instances of a site.

**Symptom.** The standby was promoted behind a partition, and an empty machine with its node ID started beside the old primary. A feed of confirmed commits delivered a commit that the promotion had lost, and `Resolve` reported it.

**Cause.** A8 covered votes and leases, but not the cut.

**Fix.** While the primary's record names another standby, the new instance has no visible cut, and reports no cut to the primary.

**Failed attempts.** Ignoring the cut on the primary left the feed failing, probably because the client reads it from the standby. Proposing no cut at all passed the script, but the new standby could then not be promoted even with the override.

**Cost.** A standby with new disks serves no reads or feeds until the witness, a primary that decides alone or the override has admitted it.

**Test.** The scenario `voteless-standby-confirms-lost-commit`.
