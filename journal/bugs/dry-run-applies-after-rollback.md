# A dry run applied entries on a node that had been rolled back

**Found by** an independent tester (a model), on upgrades.

**Symptom.** The node was restarted with the previous release between two requests. It ignored `dry_run`.

**Cause.** The command checked the node's version once, and gRPC reconnects by itself.

**Fix.** `--all` and `--dry-run` need deployment version 5, below which no node can return.

**Cost.** Until `upgrade finalize`, entries are applied by ID.

**Test.** `e2e`: `TestEarlierReleaseGetsNoRequestThatItWouldMisread`.
