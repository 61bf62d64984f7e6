# Two majorities that lead in one term do not fence the site

**Status.** Open. **Found by** `TestSiteWithTwoMajoritiesIsFencedAndNotPromoted`, in one run on a busy machine.

**Symptom.** Nodes 1 and 2 both led the control group in one term, with the voters 1, 4, 5 and 1, 2, 3. Node 1 logged that it keeps its data, but all nodes still had the primary role after 2 minutes.

**Cause, by reading.** `MayDiscard` names a rival only if the leader's position excludes the replica's entry. Entries of one term look equal, so no leader gets `KeepsOtherHistory`.
A rebuild order with `CompetingTerm` is proof enough, and should name the rival too.
