# A row diff within a site read both whole copies instead of the changed keys

**Found by** an independent tester (a model), on storage.

**Symptom.** For 100 changed rows of a shard of 32 MiB, the follower read 33 MiB and the leader 70 MiB.

**Cause.** Since cab2329, a diff uses the lists of changed keys only with a proof of common history. Only refills of the standby were given one.

**Fix.** A source also sends its peers the incarnations up to its checkpoint. The follower now reads less than 1 MiB in that case.

**Cost.** The first response carries up to 1,024 incarnations, in an existing field.

**Tests.** `shard`: `TestRowDiffWithinSiteComparesNoDigests`. The earlier test ran at deployment version 1, and counted only transferred bytes.
