# `policy list` stopped a node during a rolling upgrade

**Found by** an independent tester (a model), in the logs of a run with an upgrade and failovers.

**Symptom.** A node of 36b4e663 panicked with `shard 0 got a key of shard 3`. The command succeeded after the election.

**Cause.** A catalog key names its shard, and 36b4e663 hashes it. A node stops at a key that is not its shard's, whichever of the two releases it runs.
`ListPolicies` read the key without a check of the deployment version, and so did `backup` and `restore`.

**Wrong guesses.** The first run had deleted the stack. Reused request memory and the read marks of a catalog change were suspected, and neither has a fault.

**Fix.** `ListPolicies` needs version 6, like the changes. The commands scan shard 0 for the row, which does not depend on the key's placement. A check of the version there was rejected,
because a node with an outdated state would have caused a backup without its policies. The tasks read their keys only once a catalog exists.

**Limit.** A client that itself gets a key under `\xff\xffcatalog/`, `\xff\xffcursor/` or the index prefix can still stop a node while the site has both releases.

**Test.** `TestReleaseSurvivesCatalogReadsDuringUpgrade`.
