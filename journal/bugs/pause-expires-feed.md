# A pause of the serving node expired a feed whose history was reachable

**Found by** a developer (a model), while reading the code for a failed seed. It has not been reproduced on processes.

**How it showed.** A feed waits for history that only one replica or the other site has, and its node is paused for 5 s. The first tick after the pause ended the feed with `HISTORY_EXPIRED`.

**Cause.** The timeout for a source measured time, so the node took its own pause for the silence of the others.

**Fix.** It counts ticks, as the gateway's other timeouts for peers do.

**Cost.** A node that misses ticks gives up later.

**Test.** `TestPauseOfProcessDoesNotExpireToken`.

**The seed** was an error of the checker, in about 1 of 1,000 runs with lost history. It rejected every expiry while the primary had its whole log, also while all of the primary was down,
although the promise covers only reachable replicas. It now accepts that from a standby that names the unavailable nodes. `TestFeedExpiresOnStandbyWhilePrimaryIsDown` scripts the case.
