# A restored node did not wait for nodes that had been removed and added again, and served old data

**Found by** an independent tester (a model), on the fixes to refills and membership.

**Symptom.** Node 1 started first, from a copy made between the removal and the return of nodes 2 and 3. It returned an overwritten value, and acknowledged a write alone.

**Cause.** `listPossibleMembers` took the removals in the restored state for proof, although `node add` accepts a removed ID.

**Fix.** A node with an unchecked restored disk counts every configured node as a possible member.

**Cost.** Unless a voter with a trusted disk answers, it also waits for removed nodes that are still in its configuration file. Its log and `status` name them.

**Test.** `control`: `TestRestoredNodeWaitsForConfiguredNodesThatItsStateHasRemoved`.
