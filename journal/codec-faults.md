# No codec is trusted

**Problem.** With `-tags noasm`, and on arm64, a 3 MiB value with a match 2,162,688 bytes back was acknowledged and read back wrong.
The pinned minlz overflowed the offset. The checksums of the log and the frames covered the compressed bytes, which were intact.

| Option | Result |
|---|---|
| Upgrade minlz to v1.3.3 | Fixes this fault only. Done. The old decoder read its `LevelFastest` blocks of 1 byte to 8 MiB, so it needs no version gate. |
| A checksum of the uncompressed bytes | Catches a decoder fault. It finds an encoder fault only when the entry is committed, and then stops every replica. Done, from version 2. |
| Decode and compare each block; store it uncompressed on a mismatch | Hides an encoder fault, in the old format. With the old minlz, this alone made the value read back right. Done. |

Frames between the sites already had a CRC of the uncompressed payload, and a mismatch resets the connection. A backup's Zstandard
stream has such a checksum too, but only `restore` read it. `backup` now reads each file back.

**Cost.** `go test ./internal/base/wire -bench Compression`, per 16 KiB, three runs on a shared machine:

| Step | Before | Comparison only | With the checksum |
|---|---|---|---|
| Compress | 10.8-12.3 µs | 12.9-14.0 µs | 15.3-16.3 µs |
| Decompress | 2.0-2.9 µs | the same | 2.9-3.7 µs |

A commit is compressed twice and decompressed four to six times. That adds about 0.9 µs per KiB of commit, beside the 131 µs that
a commit cost in all. This is an estimate, not a measurement under load.

**Other dependencies.** Pebble, etcd's Raft, klauspost/compress, xxhash and protobuf were at their newest versions. Snappy's pinned commit has
the source of v1.0.0, which includes its arm64 fixes; `go.mod` now names the tag. Searches of the issue trackers for Snappy, DEFLATE
dictionaries, Pebble, Raft and vtprotobuf found no data fault that applies. klauspost/compress pull request 1201 concerns levels 7 to 9, and the
transport uses the stateless encoder. The same search did not find the minlz fault either, so this is weak evidence.

## Cost at the peak, with the proof of a common history

These are shares of the CPU profiles of all six primaries, over 10 s of one run at 150,000 commits/s and scale 1 (6acf045, 146 µs
per commit, `go tool pprof -peek`). No build without the checks was timed: runs on these machines differ by more than the total.

| Check | Share of samples |
|---|---|
| Decoding each compressed block again, in log entries, change batches and tables | 0.69% |
| Checksums of the uncompressed bytes | 0.40% |
| Incarnation chains, and the flag for conditions and reads | about 0.15% |
| Total | 1.2%, or 1.8 µs per commit |
