# `site detach` of a rejoining sibling listed a live commit as lost

**Found by** a tester (a model), by reading. The simulator reproduced it.

**Symptom.** Both sites were promoted, and one had merged an entry for a commit that the other kept. It rejoined, received the commit again, and was detached before its lost batches were merged.
The new deployment had the commit's rows, and a complete pending entry for it.

**Cause.** The rollback had moved the merge of that entry into a lost batch. `moveChunk` drops such a row if the site's timelines contain its commit, but a detached site has new timelines.
`raiseLostForks` covered only the commit's own lost batch.

**Fix.** The conversion applies `moveChunk` to the existing lost batches, with the old timelines up to its cut. Without a common cut the entry stays, because a shard may lack its part, and that deployment is read-only.

| Rejected option | Objection |
|---|---|
| Give the new deployment the old timelines | Its collector then [takes exported prepares for live commits](../detach.md#wrong-guesses). |
| Raise the fork of the sibling's batches | Their own commits are lost at any timestamp, and `moveChunk` would still not find the entry's timeline. |

**Tests.** `TestDetachedSiblingHasEntryOnlyIfCommitIsNotLive` and `TestDetachmentDropsOnlyEntriesOfCommitsUpToForkAndCut`, each with a mutant.
