# A feed expired before it had asked every node of the other site, or waited for that site without a stall

**Found by** an independent tester (a model), on the clients, who read [the earlier fix](feed-expires-before-asking-other-site.md). Both were reproduced on the feed's actor with a simulated clock, not on processes.

**Symptom.** A feed ended with `HISTORY_EXPIRED` although a reachable node of the other site had the position, if 6 silent nodes preceded it, or 23 nodes with a round trip of 300 ms.
While the primary spared its link, a feed that needed its history delivered nothing and reported no stall, so the client did not move to the primary.

**Cause.** A site does not know the other's placement, and asked its nodes one at a time within a single timeout of 5 s.
A `PENDING` reply restarts that timeout, and a feed counted as stalled only at its site's limit.

**Fix.** The first request to each remote node leaves at least 2 s of the timeout, which covers its reply and the first request to the next node.
A feed is stalled once the other site has deferred for 2 s a request that the consumer waits for. A replica that is reading its log does not count, because a new stream would discard that progress.

**Rejected on paper.** Asking all nodes at once would send up to one reply per replica over the link, and start a log reader on each.

**Cost.** Beside a silent site of more than four nodes, `HISTORY_EXPIRED` comes 1 s later for each further node.

**Tests.** `TestFeedAsksEveryRemoteNodeBeforeItExpires` with its mutant, and `TestFeedIsStalledWhileOtherSiteDefersItsRequests`.
