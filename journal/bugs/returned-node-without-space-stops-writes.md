# A returning standby node without disk space stopped all writes

**Found by** a developer (a model), on real processes, from a tester's lead that such a node had filled its disk completely.

**Symptom.** A node of a one-copy standby returned with 150 MiB free, and its outage log had 158 MiB. It filled its disk in 8 s. After about 20 s the primary refused all writes, even deletes, although it had accepted them while the node was dead.

**Cause.** The replica stops reading below half of `min_free_disk`, but still reported that it was reading. The cut waits for a reader that does not gain on it.

**Fix.** A replica without space for the stream does not count as reading, so its log continues as for a dead node. In the same run, writes continued, and the node caught up once its disk had grown.

**The disk still fills.** The checkpoint of the batches that it had read took the rest, and a refill of an empty disk did the same. Neither checks the free space first.
That breaks no promise: the storage waits for space, the node keeps running, `status` names it, and the log keeps the commits.

**Cost.** The site stays unpromotable, and the log grows, until an operator adds space.

**Test.** `TestWritesOutlastReturnedNodeWithoutSpace`.
