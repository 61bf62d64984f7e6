# Reads that waited for one in-doubt key made their shard refuse requests for other keys.

- **Found by** a code review (a model), and shown in a shard test with 60,000 reads.
- **Cause:** all waits of a leader shared one bound of 50,000, and the waiters of one transaction could fill it. Writes that had timed out stayed among them too.
- **Fix:** the waits for transactions' locks may fill three quarters of the bound, and one transaction gets at most as many waiters as that part has free slots.
  A further read of its keys gets `THROTTLED`, and a further write a conflict.
- **Cost:** at most 18,750 requests wait for one transaction.
- **Test:** `TestReadsOfInDoubtKeyDoNotBlockOtherKeys`.
