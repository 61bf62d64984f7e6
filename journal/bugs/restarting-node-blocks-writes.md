# A node that kept restarting held a promoted site read-only

**Found by** a reviewer (a model), in the journal of the acceptance test, and then shown in the simulator.

**Symptom.** A standby with two current voters was promoted while the node of the third crashed every 4 s. The promotion never finished.

**Cause.** The wait for a missing voter ended only after its node had been down for 5 s in a row. Each start reset that time, and each crash ended the copy.

**Fix.** Every node counts its peers' restarts during the wait, so a change of the control leader keeps the count. After three, the site no longer waits for that node, and a current majority suffices.
A bound on the total wait was not used: it would also end the wait for a healthy copy, which takes hours at 6 TB.

**Cost.** Such a site writes with two of three voters, as it does beside a dead node.

**Test.** `TestPromotionDoesNotWaitForRestartingNode`.
