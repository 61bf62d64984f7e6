# Three flapping links stopped all writes

**Found by** a review of the forwarding rules, and shown on real processes by an independent tester (a model).

**Symptom.** In a site of six, three disjoint links were down for 600 ms of every 800 ms. No commit on all shards succeeded, although each group had a connected majority.

**Cause.** An excluded link got no route, so one end of each withdrew, and a group lost all of its voters.

**Fix.** A link that flaps or stalls is forwarded like a cut one. A node whose own interface flaps finds no intermediate, because all peers suspect their links to it.

**Cost.** None measured.

**Tests.** `TestEveryNodeCommitsWithFlappingLinks` in the simulator, and the scenario `flapping-links-stop-writes`.
