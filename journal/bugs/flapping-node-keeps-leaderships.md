# A node that heard its peers only every half second kept its leaderships, and transactions stayed in doubt

**Found by** an independent tester (a model), on commits.

**Symptom.** With `receive_delay_ms` of 480 to 574 on one node of five, keys stayed locked for up to 60 s.

**Cause.** In each gap the node declared its peers dead and discarded its leaders' state. That was over before the peers reached the same verdict, so none campaigned.

**Fix.** After three silences of a peer, each within 1 s of the last, a node says for 1 s that it does not hear that peer, so both count as dead to each other. It does not
if [a group needs the peer for its majority](exclusion-removes-majority.md).

**Cost.** A node that keeps pausing for over 400 ms returns 1 s after its last pause.

**Tests.** `TestNodeThatReceivesInBurstsCountsAsDead` and `TestNodeThatReceivesInBurstsStaysIfMajorityNeedsIt`.
