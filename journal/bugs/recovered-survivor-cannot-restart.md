# After `node recover`, a clean restart of the survivor stops the site

**Open.** A stall, and no loss. Found by an independent tester (a model), on recoveries. 4ec7aff2 has it too.

**Symptom.** After `node recover --lost 2,3`, node 1 served alone. After a clean restart it served nothing, although the standby and the witness ran, in 5 of 5 runs. The override, or the start of the lost nodes, ended the wait.

**Cause, by reading.** `Gate.GiveUpNodes` affects only the running process. The lost nodes stay the survivor's observers, and the outside vote is one of three.

**No fix has been tried.** The gate could omit `SiteState.GivenUpNodes`. A reverted disk has an outdated list, so that needs a proof that it hides no revert.

**Test.** The scenario `recovered-survivor-cannot-restart` is an expected failure.
