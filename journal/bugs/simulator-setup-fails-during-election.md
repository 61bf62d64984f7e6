# A simulator script needed a control leader during an election

**Status.** Fixed. An error of the test. **Found by** a developer (a model), on the simulator, in `TestSeedsWithLossOfArmedPrimary` at seed 960034.

**Cause.** The script cuts the witness off from all nodes but a follower, at a random time in a switchover. The new primary raises its terms and holds an election.
The script looked for the leader 0.4 ms into that election, and failed with "site west has no control leader".

**Fix.** During an election, the script spares a node other than the previous leader. It does not wait, so the fault still hits the election.

**Test.** That seed now passes, with all checks of the takeover.
