# Clients chose a replaced primary on a sibling timeline

**Found by** two independent testers (models), on recorded histories and on the latest changes.

**Symptom.** Every call failed with "no read lease" while the other site accepted writes. One promotion after a restart and a suspension sufficed, and new clients failed too.

**Cause.** Neither of two sibling timelines supersedes the other, so the clients chose by length and order. A feed also stayed on such a site.

**Fix.** A primary that refuses reads sets `awaits_standby` in its topology, which the clients of 4ec7aff2 already take as "prefer any other primary". It keeps its role, because it serves `Resolve` and open snapshots.
The clients end a feed on any other timeline than that of a serving primary.

**Cost.** Clients move 2 s after the lease has expired, when the node starts to refuse reads.

**Tests.** `conformance`: `TestTimelines/Siblings`. `sim`: `TestSiblingTimelines`. `gateway`: `TestTopologyMarksPrimaryWithoutLease`.
