# A second `node recover` soon after the first left the site down

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** A recovered group lost its majority again. The second command failed after 30 s, and so did each prompt repeat.

**Cause.** An order recovers each group once, and lasts until 10 s after its last renewal. A node took the second command for a renewal of the first.

**Fix.** Each command has a request ID, and a new ID starts a new order.

**Cost.** One field in `ReformGroupsRequest`. The command of an earlier release sends none, and still needs a pause of 10 s.

**Test.** `second-recover-is-ignored`.
