# An intact disk was taken for a reverted one after a crash just after its start

**Open.** Found by a developer (a model), in `TestRejoinWithDestroyedShards` at seed 42003515 of 14f312d5. It has not been shown on real processes.

**Symptom.** The site crashed 5 ms after node 2 had ended its wait for the observers. After the restart, the site ran without the external vote, on an unreliable network.
An observer then remembered log position 402 of the same start count, against the node's 398, and the node stopped as reverted. Such a node restarts as restored, which errs to the safe side.

**Suspected cause.** The observer's answer has a stamp that the node has sent while it ran unvouched. That was not confirmed, and no fix has been tried.

**Test.** None. A seed's schedule changes with the code, and no script reproduces it yet.
