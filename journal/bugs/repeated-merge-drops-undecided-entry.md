# A repeated merge dropped an entry of undecided prepares

**Found by** a developer (a model), by reading the code. It has not been reproduced on processes.

**How it showed.** A timeline merges undecided prepares, and is then abandoned for a sibling with a higher fork. The entry was not merged again, although the sibling lacks its commit.

**Cause.** `moveChunk` looked up the timestamp of the entry's ID in the kept history. For undecided prepares, that is the first fork plus one, which every higher fork keeps.

**Fix.** It looks up the vote, as the first merge does. A row from an earlier release has no vote, so it is kept and marked as possibly live.

**Cost.** `reconcile apply` refuses an entry with that mark, so an operator must review it.

**Test.** `TestUndecidedEntryIsMergedAgainUnlessItsVoteIsKept`.
