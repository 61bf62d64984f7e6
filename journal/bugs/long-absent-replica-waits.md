# A replica that had missed 1,024 elections could not replace a dead voter

**Found by** a model, by reading. It has not been reproduced on processes.

**Cause.** The leader's term ends no longer reached the replica's last committed entry. The replica then accepted a snapshot only after most voters had given that entry up, and a silent voter counted as a holder.

**Fix.** If the leader's position is in a later term and has the replica's own voters, most of those have committed it without the replica. Either that history has the entry, or they have given it up, so no poll is needed.
A provable divergence is polled as before.

**Rejected.** Keeping the term ends that an absent voter needs. A new leader does not know that voter's position, and the list would have no bound.

**Test.** `recovery`: `TestReplicaBehindAllTermEndsFollowsItsOwnVoters`.
