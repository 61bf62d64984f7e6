# The shared write-ahead log

Every commit waits for this log on two nodes, so its fsync is on the critical path. It must also tell a
torn tail, which is harmless, from damage to synced data, which means that the node may have forgotten a
vote or an acknowledged entry. The format is in the package comment of `internal/storage/wal`.

All figures are from a shared 32-core AMD EPYC virtual machine with a virtio disk and ext4 **without a
journal**. With a journal, the modes that change metadata should be worse; that was not measured.

## Making fdatasync cheap

A throwaway program did 768 writes of 64 KiB, each followed by fdatasync, once per mode. In the contended
runs another thread wrote, synced and deleted an 8 MiB file every 30 ms, as a compaction would.

| File | Write | p50 | p99 | CPU per write | p50 contended | p99 contended |
|---|---|---|---|---|---|---|
| growing | buffered | 361 µs | 579 µs | 147 µs | 297 µs | 2,377 µs |
| `fallocate` | buffered | 302 µs | 509 µs | 122 µs | 294 µs | 1,617 µs |
| recycled | buffered | 146 µs | 330 µs | 80 µs | 138 µs | 754 µs |
| `fallocate` | `O_DIRECT` | 202 µs | 341 µs | 74 µs | 231 µs | 1,420 µs |
| recycled | `O_DIRECT` | 125 µs | 261 µs | 46 µs | 140 µs | 1,206 µs |
| recycled | `O_DIRECT`, `O_DSYNC` | 125 µs | 290 µs | 46 µs | 121 µs | 377 µs |

These are single runs, and each p99 rests on eight samples. Recycling alone saves about 155 µs, because no
extent changes state. Direct I/O alone saves 100 µs and 40% of the CPU, and keeps 100 MB/s of log that is
rarely read out of the page cache.

**Choice:** direct I/O, on a recycled segment when there is one and on an allocated one otherwise.

- Zero-filling new segments would give the recycled latency from the start, but writes every byte twice
  until the retention budget is full, on a disk that is already a bottleneck.
- `O_DSYNC` has the same quiet median and CPU. Its better contended tail comes from one run. It was not
  taken because Pebble's `vfs` cannot open a file with it, and because one error would then stand for both
  the write (retry on `ENOSPC`) and the sync (never retry).
- The cost is padding to 4 KiB. The device would write whole blocks anyway, but a lightly loaded log uses
  its retention budget faster than its data alone would: at least 4 KiB per sync.

## Torn write or corruption

| Option | Why not |
|---|---|
| One CRC per record, and the log ends at the first bad one | One flipped bit silently drops everything after it. |
| The same, but search for a later valid record | Says nothing about the last synced write. |
| Treat a zero sector as the sign of a torn write | A recycled file has no zero sectors. |
| A commit marker after each sync | A second write per sync, and still a window before it lands. |

**Choice:** a 12-byte trailer in every 512-byte sector, which costs 2.4%. It holds two independent signs
that the sector was written to this segment, its number and a seeded CRC. A torn write leaves sectors with
both or neither; damage leaves exactly one. So a flipped bit is reported even in the last synced write:
a test flips a bit in every byte of it. The same trailer makes recycling safe, and lets a read verify only
the sectors that it needs. A one-sector manifest adds the range of segments, which exposes a missing first
or last file, and the synced size once a second, which exposes truncation.

That left the loss of whole sectors in the log's last second undetectable, except by the peers. The manifest now records the size before each acknowledgment,
so [such a loss is reported as damage](bugs/lost-sector-drops-acknowledged-entries.md), also with one replica. Only a device that loses both synced writes hides it, which the failure model excludes.

## The index

The first idea was one offset per group and megabyte, with a scan from there. With 64 interleaved groups,
catching up one group would read 64 times its bytes. Instead each segment's exact index is written into the
first frame of the next segment, where it costs no extra sync, and memory keeps 64 bytes per group and
segment: by calculation 6.5 MB for 100 GB and 64 groups. With a log of 1 GiB (1.5 million entries, 64
groups), one run took 108 ms to open, held 363 KiB of heap, and read one group at 240 MB/s of entry data.

Segments are deleted strictly oldest first, which keeps recovery simple. The price is that one unreleased
entry keeps all later segments; `Stats.PinningGroups` names the groups that need a checkpoint.

## Full disk

Released segments go first, while twice `MinFreeBytes` is still free. When a segment cannot be allocated,
the reserve is renamed to become that segment. Deleting it would hand the space to whatever filled the
disk. After that the writer waits and retries the same write.

## Mistakes found on the way

- The first version of Open deleted segments outside the manifest's range before it had synced the
  manifest. A process crash followed by a power loss could then have looked like a missing segment.
- `Release` cannot simply take effect at once. If a queued batch replaces durable entries, the release
  refers to the new ones, and a crash can drop that batch after the old ones are deleted.
- Six safeguards were removed one at a time to test the tests: the fdatasync, the directory sync, the
  erasure of a torn write, the manifest update before a deletion, the ordering of releases, and the
  removal of deleted groups from the recovered index. The last went unnoticed, because it only leaks
  segments. It has a test now.

## Result

`go test ./internal/storage/wal -run '^$' -bench Append -benchtime 1s -count 3`, one log on an otherwise quiet
disk, ranges of three runs. Latency is from `Append` to its callback.

| Entry size | Outstanding | Batches/s | MB/s | p50 | p99 | Bytes written per byte of data |
|---|---|---|---|---|---|---|
| 30 B | 1 | 3,500-3,600 | 0.1 | 253-260 µs | 386-395 µs | 137 |
| 30 B | 64 | 153,000-160,000 | 4.6-4.8 | 334-348 µs | 612-655 µs | 4.1 |
| 3,000 B | 1 | 3,700-4,900 | 11-15 | 191-243 µs | 298-383 µs | 1.37 |
| 3,000 B | 16 | 36,000-40,000 | 109-121 | 356-384 µs | 563-623 µs | 1.12 |
| 3,000 B | 256 | 326,000-360,000 | 978-1,079 | 479-568 µs | 1.5-2.0 ms | 1.04 |
| 17 MiB | 2 | 46-55 | 821-976 | 35-43 ms | 75-146 ms | 1.02 |

The runs are short and overwrite a few recycled files, so the rates near 1 GB/s show that the log's own
work is not the limit, not what the disk sustains.
