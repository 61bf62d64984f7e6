# Only 16 MiB of a given-up majority's commits were exported

**Found by** the model that wrote [the export of diverged replicas](diverged-replica-exports-nothing.md).

**Symptom.** A shard had two majorities, and the operator emptied the disks of one. Its commits after the first 16 MiB were neither live nor exported.

**Cause.** Lost batches are replicated state in memory, and a fenced site has no collector that could free them.

**Fix.** While the site is split, any replica of the other majority writes the pages to files (`lostSpool`). After the promotion it sends them to its leader, as fast as the collector merges them.
A leader reports that pages are still arriving, so `status` and `reconcile` do not take the log for complete. A page now has up to 1 MiB of batches, and follows the previous one's answer at once.
The fence's message now says to wait for the export.

**Failed attempt.** Only the leader spooled, above 16 MiB. The kept majority can be outside the placement too, and then keeps handing its leadership over: one node delivered 3 pages in 5 s.
A spool without a replica first tried the placement's nodes in turn, at one page per second, and the leader logged each replica's copy. It now keeps to the node that has answered, and the leader omits duplicates.

**Cost.** Each replica of either majority stores its diverged commits on a node of the other, until that node's disk space is low. A spooled page has one copy until it is logged, so [`node remove` waits for it](removal-drops-spooled-commits.md).

**Tests.** `TestChoiceBetweenTwoMajoritiesExportsLargeHistory`, `TestSpoolOutlastsRestartAndBase`.
