# Two majorities that lead in one term did not fence the site

**Status.** Fixed. **Found by** `TestSiteWithTwoMajoritiesIsFencedAndNotPromoted`, in one run on a busy machine.

**Symptom.** Nodes 1 and 2 both led the control group in one term, with the voters 1, 4, 5 and 1, 2, 3. Node 1 logged that it keeps its data, but all nodes still had the primary role after 2 minutes.

**Wrong guess.** By reading, `MayDiscard` named no rival because entries of one term look equal. It did name one, since the term ends differ. With equal term ends it
discarded the replica without a poll, which is fixed too. A first simulator test passed 40 of 40 seeds, because one of its 4 to 12 shards always found the split.

**Causes.** With one shard, 46 of 136 seeds failed. Further variants showed the last two causes, of which the last matches the symptom.

| Cause | Fix |
|---|---|
| The shared voter followed both leaders, and its acknowledgments of their common term showed no divergence. | A replica with a live leader refuses another of that term, polls its voters, and reports the split. |
| Only the leader with the higher ID orders a rebuild, and it had no reason to query the other. | The other one reports itself. |
| Two control groups without a common replica never exchanged a message, whatever their terms. | A primary's control leader queries one node outside its placement per heartbeat. A round takes 10 s at 100 nodes. |
| A follower adopted the other majority's newer state, and then led. Its group ignored the fence, which was no successor of its own state, and the leader proposed it 60 times per second. | The record of such a fence may skip versions. |

**Test.** `TestTwoMajoritiesInOneTermFenceTheSite`, and the script `discard` of `multiraft/recovery`.
