# A cut link between two nodes blocked the restart of one

**Found by** an independent tester (a model), on real processes.

**Symptom.** In a single site, node 3 forwarded the messages between nodes 1 and 2. Node 1 restarted, and waited for node 2 until the link was repaired.

**Cause.** Routes come from the failure detector, which does not run before the observers have answered.

**Fix.** After 500 ms, a waiting node also sends its requests through an observer that answers. The request names that node, so the reply returns through it.

**Tests.** The scenario `cut-link-blocks-restart`. `observer`: `TestStartReachesObserverAroundCutLink`.
