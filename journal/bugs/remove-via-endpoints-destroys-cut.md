# With `--endpoints`, `node remove` gave up the disk of a running node, and `node recover` missed survivors

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** `node remove` declared a standby node lost that was only cut off from its peers, which destroyed the cut. `node recover` left the site unavailable.

**Cause.** Both asked only the given addresses, and took every other node for silent.

**Fix.** Both first discover all members.

**Cost.** One more round of status requests.

**Tests.** Scenarios `remove-via-endpoints-destroys-cut` and `recover-via-endpoints-stalls`.
