# After a promotion had lost an undo, repeating it skipped every row and succeeded

**Found by** an independent tester (a model), on the change feed and backups.

**Symptom.** "reverted 0 rows; skipped 2 that changed after the window", although no surviving commit had changed them.

**Cause.** Every later record in the log counted as a change, also above a fork. Likewise, an undo of a lost window could revive lost rows.

**Fix.** The undo asks the primary's feed where its history leaves each earlier chain, and ignores the records above that. It refuses a window that reaches there. For a present row, only the version decides.

**Cost.** After a gap, an undo needs a free feed on the primary. After restored disks, the divergence is known only to one segment.

**Tests.** `continuous`: `TestUndoIgnoresCommitsThatAPromotionHasLost`.
