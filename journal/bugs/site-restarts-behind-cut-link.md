# A whole site that restarted behind a cut link elected no leader

**Found by** a model, by reading.

**Symptom.** Without the other site and the witness, no actor ran, so prepares stayed in doubt although every replica was reachable. That included a site in the middle of its promotion.

**Cause.** The wait for the external vote withheld everything, although restored disks have always elected and resolved before their check.

**Fix.** Once every member and configured node answers that it waits too, the nodes run **unvouched**.

- They exchange messages only with nodes that still wait. A wiped peer, the other site and the witness get nothing.
- Replicas need reports from all voters, leaders mark their incarnations as on restored disks, and gateways refuse clients.
- The control leader changes no state, and ends its term when the wait ends, because its timeouts have run meanwhile.
- They report their log positions only within the site, and ask the external observers about the position from before. So these writes neither hide a revert nor can be reverted unnoticed.

**Wrong guesses.** A wiped peer learned the new positions, and then vouched for them as a running node. An observer without a stamp now ignores them.
Isolating only the agent was not enough, because a standby's shards subscribe by themselves.

**Cost.** The agent's and the workers' calls to their environment pass one more interface, and each message one more atomic load. That was not measured.
Shards do not checkpoint while they wait. Clients [still get no answer](../startup-limits.md).

**Tests.** The scenario `site-restarts-behind-cut-link`. `sim`: `TestSiteBehindCutLinkResolvesAndServesNobody` and `TestRevertedSiteBehindCutLinkAnswersNothing`. `observer`: the tests with `Unvouched` in their names.
