# A seed of the simulator gave different runs in different processes

**Status.** Fixed. **Found by** comparing the digests of all runs of the simulator's tests between two processes: 7 of 2,749 differed.

**Cause.** The size of a store's hash index depends on the process's random hash seed. That size counts as delta memory,
which shortens the checkpoint interval under pressure. `TestSeedReproducesRun` compares two runs in one process, so it could not notice.
A trace of the stack at every random draw showed a checkpoint that started in only one of two runs.

**Fix.** The simulator calls `storage.UseFixedHash`. Nodes keep the random seed, which stops clients from choosing colliding keys.
Estimating the size from the number of entries would have changed the memory accounting of real nodes.

**Test.** `TestSeedReproducesRunInAnotherProcess`, which failed 5 of 5 runs without the fix.
