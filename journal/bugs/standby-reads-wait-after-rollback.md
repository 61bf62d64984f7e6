# After a rollback of both sites, a running client's standby reads waited until their timeout.

- **Found by** a developer (a model), in the drill that reverts all disks.
- **Cause:** the client asks for its highest standby read point so far. Each election skips 2^24 epochs, so the restored site may not reach it for days.
- **Fix:** when such a read fails, the client asks the primary for a fresh timestamp, in the background, so that short timeouts learn it too. A lower epoch proves the rollback.
  The next standby read returns `ErrHistoryDiverged`, and later ones start from the restored state.
- **Rejected:** dropping the read point silently would break P5 unnoticed. The standby cannot decide, because it looks the same when it is only behind.
- **Cost:** one request to the primary after a failed standby read. The error takes up to 10 s, two of a node's timeouts.
- **Tests:** `TestStandbyReadReportsRollbackOnce` in `client`, and the scenario `standby-reads-wait-after-rollback`.
