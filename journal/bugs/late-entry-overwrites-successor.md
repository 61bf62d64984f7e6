# `reconcile apply` overwrote a key with an earlier entry that had reached the log after a later one was applied

**Found by** an independent tester (a model), on failovers.

**Symptom.** `apply --all` overlapped `rejoin`. Both succeeded, every entry was `applied`, and 5 of 12 orders had their earlier value.

**Cause.** The order was checked by a scan outside the applying transaction, and `--all` skipped the pages that it had passed. A receipt did not say which entry had written it.

**Fix.** Each key has one receipt, `wire.ApplyReceipt`, with the highest applied positions of replacements and of `Add`s. Every apply is conditional on the receipt's
version, and refuses an entry below those positions, even with `--overwrite`. While the log can still grow, `--all` also scans from the start in each request, so that
it normally meets the earlier entry first and nothing has to be refused for good. Entries from a backup have another deployment's timestamps, and all take the lowest position.

An `Add` to a key that no client has changed is now conditional on the key's version too. That closes the race in [the earlier design](../reconciliation-order.md), which missed a client's write of the same value.
A key that has changed for every fork needs no such condition, but clients could still [starve a large apply](clients-starve-apply.md).

**Rejected.** Concurrent `Add`s cannot maintain a maximum or detect that race. Several entries per transaction would restore the speed, but merge them in the change feed.

**Cost.** The `Add`s to one key are applied one at a time. 3,000 entries on one key took 12.4, 14.5 and 11.3 s instead of 0.6, 0.7 and 0.8 s, in alternating runs
with one node per site on an overloaded machine. Entries that an earlier release has applied have no position, which needed [another fix](previous-release-apply-has-no-position.md).

**Tests.** `reconcile`: `TestEntryMergedAfterItsSuccessorWasAppliedIsRefused`, `TestApplyThatRacesWithItsSuccessorIsRefused`, `TestAddDoesNotHideRacingWriteOfSameValue`.
