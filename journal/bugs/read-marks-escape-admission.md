# Read marks filled the memory and the disk

**Found by** an independent tester (a model), on the [read marks](conditional-repeat-applied-twice.md), which caused it.

**Symptom.** After a forced failover, four clients sent commits that only checked 1,000 absent keys. A node with a budget of 512 MiB reached 899 MiB, and 7 small puts timed out.
Below `min_free_disk`, with a full commit archive, such commits used the last 96 MiB within 10 s, and deletes then failed too.

**Cause.** The leader added the marks, but it and the gateways admitted a commit by the client's mutations. Neither the marks of a commit nor those of a shard had a bound.

**Fix.**

| Resource | Bound |
|---|---|
| The commit archive, and a read-only deployment | Gateways admit a commit without writes, so it must store nothing. It repeats no lost transaction, and now leaves no mark (`has_no_writes`). A full archive also refuses the deletion of an empty range, which left a tombstone. |
| A commit's size | At most 32 marks per shard. Beyond that it marks the hash tags, then the prefixes of 12 and 4 bytes, and then the shard. So no gateway needs to count them as a large write. |
| Memory | The leader admits marks as it admits deletes: not while its deltas are full. |
| Disk | Marks are hashed into 2^22 rows per shard. While a site accepts only deletes, a commit marks only its shard's one row. |

**Options.**

| Option | Verdict |
|---|---|
| Count marks as puts | A conditional delete, with which a client frees space, would be refused at low disk space |
| Only a table of a few thousand rows per shard | Traffic that reads as many distinct keys fills it, and `apply --all` then applies nothing |
| Mark the whole shard while the deltas are full | That is common for a moment after a failover, and one such commit would hold up every entry of the shard |

**Cost.** More entries need their IDs: those near the keys of a commit that has read more than 32 on a shard, and all of a shard that was read at low disk space.
After a million distinct reads on a shard, 21% of its other keys count as read. A check in a commit of its own no longer protects a later repeat.
A commit that writes on one shard is throttled while another, which it only reads, has full deltas.

**Result.** The first load reached 465 MiB with no failed put, and 456 MiB with one put in each commit. The second ran for 40 s without filling the disk, in one run each.
Its log still took up to 73 MiB of the 96, and up to 90 MiB in a build without read marks.

**Tests.** `kv`: `readmark_test.go`. `shard`: `readmark_test.go`. `gateway`: `archive_test.go`. Five mutants.
