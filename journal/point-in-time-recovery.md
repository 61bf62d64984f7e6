# Point-in-time recovery: a sorted log beside indexed bases

**Problem.** A mistaken mass delete reached the standby in 150 ms, and only the last full backup could revert it, by restoring all
of it elsewhere. The targets were a backup within 10 s of now at the peak, a restore at 200 MB/s per node, and a replay at twice the peak rate.

## Where it runs

A separate process on the public change feed, rather than code in the nodes (not built). It needs only the role `read`, a slow store cannot
slow a commit, and the nodes never hold the store's credentials. The archive is its only state. The price is that one machine carries the whole log.

## The store

| Library, in an otherwise empty program | Binary | CPU time of a cold build |
|---|---|---|
| `gocloud.dev/blob` with `s3blob` and `fileblob` | 31 MB | 46 s |
| `minio-go` (chosen) | 11 MB | 14 s |

`fileblob` never calls `Sync`, so the directory store had to be ours anyway.

Objects are immutable and created with `If-None-Match`, or `link` in a directory. A segment's name is only its sequence number, so two writers collide
at their next segment and one exits. No lock or lease is needed, and a time is found by binary search over headers. A first design overwrote an empty
segment with its successor, to save objects while idle. That would have lost the fencing, for 29,000 small objects a day.

## One format, in key order

The feed has no old values, so an undo takes them from the last base and the log since then: up to 6 TB and a day of log.

| Order within a segment | Undo of a prefix | Replay |
|---|---|---|
| Commit order (not built) | reads the whole log | needs a hash table to merge a key's writes |
| Shard, then key (not built) | 64 reads per segment | a process can read only its shards |
| Key (chosen) | one read per segment | merges adjacent records; every process decodes the whole log |

Sorting is 14% of the backup process's CPU, and compression 45%. Every record keeps its commit timestamp, and the header maps times to timestamps,
so a restore can end anywhere within a segment.

On 2.1 million rows (350 MB of base and log, everything on 3 shared cores), `delete --prefix` removed 1,168,819 of them. Their undo took 20 s and read 148 MB, and the
export afterwards had the same SHA-256 as before. The undo of one of those rows read 7 MB. Each page of 1 GiB reads the headers of all
segments since the base again. That is unmeasured at the customer's size, where a day has 100,000 segments: there, a restore should beat the undo of a billion rows.

An undo compares a row's version with the window's last write, not with its end. A window in a history that a promotion has lost therefore matches no row that exists.
An absent row has no version, so the log after the window is read too, and the backup must be running.

## A cursor per shard of the backup

The old restore kept one transaction in flight for each of 8 files, read all files twice, and read them twice again to resume. Now each
shard of the backup is one sequence with one cursor, which names a file or a segment and a count.

A design with a cursor per pair of source and target shard was dropped on paper. It resumed at the highest cursor, and a failover that lost one target shard's
batch but not its neighbour's would have left a hole. A batch is therefore one transaction, across shards if the counts differ.

`restore --part` never finishes the job. A final run without it does, and repairs whatever a failover took from a part, so the parts need no protocol between them.

## What testing found

- A property test of the segment builder found that a restore could include a commit from after its time. The resolved time had already
  reached the next commit's time, so that commit got no entry in the index.
- Under the fault that promotes both sites, the backup stood still without a word: a standby waited for ever for the timeline of an abandoned sibling. The feed now
  reports that as a stall and the primary refuses the token, and the backup warns whenever its log is 30 s behind.
- Reading the retention code again showed that a location with another program's `base/16384` would have been emptied. A new archive needs an empty location.
- Times never decrease, so one jump of a node's clock would have expired every base. They are limited to a minute beyond the backup machine's clock.

## On separate machines

Six primary and two standby 8-core machines, 120 ms apart, with TLS and 150,000 commits/s for 48 s. The backup ran beside a load generator
in the primary's site and wrote to its disk. Each row is one run, without the benchmark's final verification.

| The backup reads from | Result |
|---|---|
| The standby, across the link | About a third of the peak, and no base within the run |
| The primary | The log advanced at 55% of real time, and was 22 s behind at the end. |
| The primary, with a compressed feed | 1.6 to 2.7 s behind from the end of its first base, on 2.6 cores and 1.4 GB |
| The standby, compressed, with the process on a standby node's machine instead | 11.4 s behind when its base ended after 35 s, and 16.5 s after 47 s |

The guesses were the disk, the encoders and the nodes' limit on background work. All were wrong: one connection between these machines carries about
55 MB/s, and the plain feed is 97 MB/s. Reading across the link was not measured again. Comparing keys for the sort is now the largest cost, at 20%.

The last row misses the target with the default source. That machine had 1.9 idle cores. In 12 s during the base, the process waited 6.8 s for the feed and 2.2 s for its
own encoders, and the serving node's feed buffers held 39 MB. That points at the one connection between the two standby machines, but is not proven.

One process restored that backup's base of 1,979 MB in 7 s, and 3,440 MB of its log, at least 40 s of the peak, in 13 s. That is 140 MB/s for each node
of both sites, and misses 200. An earlier run, which the script cut short, loaded 1,250 MB at 400 MB/s. The nodes used under 3 of their 8 cores. The primary throttled
the restore for the standby's backlog in both runs, so the link or the two standby machines are the first limit, not the restore process.

## Keeping up from the standby

The nodes' metrics of that run gave the cause. One standby node served the whole feed, so it fetched half of the commits from the other, uncompressed: 39 MB/s of the 49 that it needed.
The same pair of machines also carried the compressed feed back, and half of the base. Nothing gave the log priority.

| Option | Verdict |
|---|---|
| A log per partition | Not built. Restore, undo, retention and fencing would all have to merge logs. |
| Independent `Watch` calls, merged by the backup | Not built. Each resumes by itself, so after a forced promotion they could be on different timelines. |
| **Partitions on different nodes, merged in the client** (`StreamCount`) | Any failure restarts all of them from one token, and their timelines and proofs must agree. The archive is unchanged. Each stream replays a replica's log for itself in a catch-up. |
| Stop the base while the log is behind | Not built. A lagging standby or a wrong clock would prevent every base. |
| **Pause each shard's copy after each MiB**, for a quarter of the lag beyond 1 s, and at most 1 s | A base keeps up to 8 MiB/s. |

Four streams divide evenly between two standby nodes, and one connection carried only about 32 MB/s across the link.

| At 150,000 commits/s; one run each, without the final verification | Age of the log's end | First base |
|---|---|---|
| Own machine in the standby's site, one stream, no pause | 10.5 s after 25 s, and growing. A standby machine became unreachable 4 s later, cause unknown. | Unfinished |
| The same, four streams and the pause | 1.5 to 3.0 s | 790 MB compressed in 24 s |
| The same, killed after 30 s for 10 s | At most 2.8 s before, 14.3 s after, and 2.6 s again 15 s after the restart | Unfinished after 30 s, and at 828 MB after another 50 s |
| In the primary's site, across the link | At most 5.2 s in the first 13 s, then 1.5 to 2.5 s | About 50 s |

The log caught up at twice the peak rate. The streams and the pause were not measured apart. The base pays for the log's priority: on this network
and at the peak, even the best of these rates would copy 6 TB in about 20 hours. Compressing the replies between nodes would free part of it, and is not built.

## Concurrent uploads

Creating segments out of order would leave holes after a crash, and let two writers interleave. So the parts of up to five segments are sent at once, and only the completions
of their multipart uploads are in order, each with `If-None-Match`. `BenchmarkBucket`, with 22 MiB objects and SeaweedFS on loopback, three runs on three shared cores, in MB/s:

| A proxy adds | One `Create` at a time | Staged | Eight readers |
|---|---|---|---|
| Nothing | 138, 121, 143 | 233, 175, 181 | 945, 809, 743 |
| 100 ms per request, and 25 ms per MB | 27, 27, 27 | 123, 119, 116 | 148, 143, 141 |

The log needs 34 MB/s, so the serial writer would have fallen behind on such a store. The proxy's figures are assumed, and AWS itself is unmeasured.

## What bounds a restore

The conclusion above, that the standby is the first limit, was wrong. A base of 5,082 MB, one run each on the same machines; each node of both sites stores half of it:

| In flight | Clients | Standby | Total time | MB/s without the first and last seconds | Standby's lag |
|---|---|---|---|---|---|
| 16 MiB (before) | 1 | Follows | 16.0 s | 420 | 0.3 s |
| 16 MiB | 8 | Follows | 15.4 s | 470 | 0.3 s |
| 16 MiB | 8 | Suspended and stopped | 12.8 s | 480 | |
| 32 MiB (chosen) | 8 | Follows | 13.1 s | 530 | 1.4 to 1.8 s |

The rate is the bytes in flight over a commit's latency. The standby costs about 2 s in all, at the start and the end, and begins to lag only in the last row. There, a primary
used 3.8 of its 8 cores with 2.3 idle, and wrote, received and sent about 120 MB/s each. A standby node received and wrote as much, which is 20 MB/s on each of its six connections. At the
32 MB/s that one connection has carried across the link, the bound would be about 830 MB/s. All of these restores fit into the deltas, so the rate with checkpoints and compactions is unmeasured.

More clients were tried because a client sends the transactions that wait for a connection as one message, and does not compress one above 512 KiB. Whether that explains their 12% is unproven.
