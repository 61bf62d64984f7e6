# A gateway that had missed its fence returned a read point of the replaced timeline

**Found by** the simulator, in 1 of 250 seeds with a rolled-back majority. It has not been reproduced on processes.

**How it showed.** The standby is promoted and commits while a node of the old primary is paused. On its return, that node answered a `Begin`, or a `Get` without keys, with a read point of the old timeline.
It needs no rollback.

**Cause.** A promotion stops waiting for the read lease once all shards of the old primary have applied the fence. The paused node's lease was still valid, a fenced sequencer still issues epochs,
and these calls ask no shard.

**Fix.** The epoch response names the fence, from deployment version 3. The gateway then refuses the calls that need both a lease and that epoch, with `WRONG_SITE`.

**Cost.** One field. A call that arrives just before a fence, and whose fetch follows it, is refused too.

**Test.** `TestNodeThatMissedFenceServesNoStaleRead`. All six runs fail without the fix.
