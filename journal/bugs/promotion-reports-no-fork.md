# `Error.Fork` was zero after an ordinary promotion

**Found by** the developer (a model) of [the proof at the fork](../missing-proofs.md#the-feeds-fork), as its known limit. An independent tester (a model) showed it on processes.

**Symptom.** A consumer of unconfirmed commits could not revert to the fork if a shard's leader had changed between the fork and its token. After a fork that lost nothing, the same token was blamed on a restore.

**Cause.** The token had only the sum of the incarnations at its own position. The standby never receives an incarnation that begins above its fork.

**Fix.** From deployment version 5, a token also has the sums and ends of the earlier intervals above the confirmed cut, up to 64. The sum at the fork may match any that ends at or above it.
The end is needed: after a rollback, the standby can have more of an incarnation than the consumer has. Released Go clients check a token's length, so a request opts in with `accepts_long_tokens`.

**Cost.** 16 bytes per such interval, and none in a token at or below the confirmed cut. The fork is still zero if it lies in an interval that a full list has left out.

**Test.** `feed`: `TestTokenProvesForkBelowChangeOfLeader`.
