# While the control group moved, a majority of its voters did not suffice for epochs

**Found by** a developer (a model), from reading the gateway.

**Symptom.** Shown only in a package test. With the voters 1, 2 and 3 and the placement 1, 2 and 4, no request got a timestamp while nodes 2 and 4 were down.

**Cause.** A gateway needs answers from a majority of the voters, but asked only the nodes of the placement.

**Fix.** It also asks the voters that the sequencer named in its latest response.

**Cost.** One more message per fetch during a move.

**Tests.** `TestFetchReachesVoterOutsideThePlacement`.
