# A `Submit` retry overwrote the keys of a prebuilt `OneShot`, and committed to keys that nobody wrote.

- **Found by** an independent tester (a model), on clients: with `*writes = *prebuilt` in `Build`, 7 of 8 acknowledged events were stored under mangled keys.
- **Cause:** an assignment shares the lists and the arena. The client then recycled the caller's memory for the retry, and for unrelated transactions. Any two copies of a `OneShot` could overwrite each other in the same way.
- **Fix:** the memory records its owner's address. A copy moves to memory of its own before its first change, and when `Build` returns. If the original has been `Reset` by then, the copy fails with `ErrInvalidArgument`.
  Making `Reset` allocate would have avoided that refusal, but `Reset` exists to reuse memory.
- **Cost:** one small allocation per new `OneShot`, which now escapes to the heap.
- **Tests:** `TestSubmitNeverModifiesAssignedOneShot`, `TestCopiesOfOneShotAreIndependent` and `TestCopyOfOneShotIsRefusedAfterResetOfOriginal` in `client`.
