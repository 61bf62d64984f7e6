# `node recover` exports a transaction that was reported as aborted as a complete entry

**Open.** **Found by** the simulator, in 2 of 400 runs of `TestRecoveryKeepsTransactionsWhole`.

**How it shows.** A leader logs a commit that reaches no follower, and fails. Its successor aborts the transaction. The other two disks are then lost, and `node recover`
continues from the former leader. The transaction has a complete entry, so `reconcile apply` would repeat what the client has retried.
Before all shards went back to one cut, such a commit became live instead.

**Cause.** Quorum recovery commits the survivor's whole log. It cannot drop the end, because a successor may as well have committed and acknowledged it.

**A fix that has not been tried.** The recovery record names the last vote that the survivor knew to be committed. If the survivor wrote the later ones itself, it answers no query about them,
and the fork exports them with an unknown outcome. They need keys of their own, or they would replace the standby's complete copy of a commit.

From reading the code, and not reproduced: a follower's last entries count as committed. If their leader crashed before its own sync, and the follower stayed down from that moment, an aborted transaction among them can be live.

**Test.** `TestRecoveryExportsNoAbortedTransactionAsCommitted`, an expected failure. The sweep excepts this case in `forgetAbortsOfSurvivingVotes`, which a fix removes.
