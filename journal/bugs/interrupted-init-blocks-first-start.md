# An interrupted `init --node` left a directory that blocked the first start

**Found by** an independent tester (a model), on real processes.

**Symptom.** The repeated command said "already initialized". The node started as an empty disk, and its peers waited for its initial replicas.

**Cause.** The identity file alone counted as a finished directory, and is written first.

**Fix.** That file has a mark until the log is durable. `init --node` finishes a marked directory, and `start` refuses it and names that command.

**Tests.** The scenario `interrupted-init-blocks-first-start`. `server`: `TestInterruptedInitializationIsFinishedByTheNext`.
