// Package wal is the write-ahead log that all Raft groups of a node share. One
// goroutine writes everything that is queued as one frame, and syncs it and the manifest; a
// second one allocates, recycles and deletes segments and watches the free space.
//
// # Files
//
//	MANIFEST             format version, log ID, range of live segments, synced size
//	                     of the last one, and file identities; one sector, updated in place,
//	                     and zeros up to 4,096 bytes where it is written directly
//	0000000000000001.wal segments, numbered consecutively, deleted oldest first
//	RESERVE              allocated space that the log falls back on when the disk is full
//	LOCK                 excludes a second process
//
// A segment outside the manifest's range holds no data: it is either the next one,
// allocated in advance, or an old one that waits to be recycled.
//
// # Format, version 1
//
// Fixed-size integers are little-endian; the integers in a frame's body are uvarints.
// A segment is a sequence of frames. Each is one write, padded to 4,096-byte blocks,
// so a write never touches a block that holds synced data. In a new file, the write
// may continue with zeros, as the space read before. A frame is cut into 512-byte sectors:
//
//	payload [500]byte | frame's first block uint32 | segment number uint32 | CRC-32C uint32
//
// The CRC covers the first two fields and is seeded with the log ID, the segment
// number and the sector number, so a stale sector of a recycled file is never valid.
// A payload address counts payload bytes from the start of the segment. The payload
// of a frame is a uint32 length and a body.
//
//	first frame = directory length uint32 | directory | run lists | checkpoint
//	directory   = run lists' length, count, {group, first index, last index, offset, length}
//	run list    = {first index, address, length}, the first two as deltas
//	checkpoint  = position, count, {group state}, count, {metadata}
//	other frame = {batch}
//	batch       = count, {update}, count, {metadata}
//	update      = group, flags, [reset], [hard state], count, [first index, {entry}]
//	entry       = term, type, length, data
//	metadata    = key length, key, value length plus one (zero deletes), value
//
// The directory and the run lists index the previous segment. Memory holds one
// directory item per group and segment, and run lists only for the last segment.
// Open reads every directory but scans only the last segment; all other sectors are
// verified when they are read. The checkpoint makes hard states, terms and metadata
// independent of older segments. A damaged directory before the last segment therefore
// fails only the reads of entries in earlier segments.
//
// # Torn writes and corruption
//
// At most one frame is unsynced at any time, and a device is assumed to write a
// sector entirely or not at all. The first incomplete frame of the last segment is
// therefore a torn write, which Open erases, unless one of these proves otherwise:
//
//   - The manifest records that the frame was synced. It is updated by Open, and
//     after each frame's sync, before the frame is acknowledged.
//   - A sector of a later frame exists.
//   - A sector has the right segment number or the right CRC, but not both, and is not
//     blank. A stale sector has neither, so this sector was written and then changed.
//
// These cases, and a missing file, are reported as a *CorruptionError.
package wal
