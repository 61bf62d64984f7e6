# The snapshots of timed-out `OpenSnapshot` calls took all pins after a short link failure

**Found by** an independent tester (a model), on the fixes to backups, snapshots and requests.

**Symptom.** After 5 s without the link, 32 snapshots were open that no caller had received, and `backup` failed. This was a regression from the wait for the standby.

**Cause.** The gateway pinned before that wait, and nobody released a pin whose caller had given up.

**Fix.** The gateway waits first, because no checkpoint passes the standby's cut. The Go client, and the node for a call or stream that has ended, release a snapshot that arrives after its caller has given up. The first fix left out streams, and a second tester filled the pins with a client that had exited.

The client first detached all retries from the caller's context. That hid `ErrThrottled` behind the context's error, which the drill `pinned-snapshots` noticed, so only one attempt is detached.

**Cost.** A released Go client does not do that, and needs [another fix](released-client-leaks-snapshots.md).

**Tests.** Scenarios `abandoned-snapshots-block-backup` and `exited-client-leaves-snapshots`.
