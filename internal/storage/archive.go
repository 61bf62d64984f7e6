package storage

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/diffpb"
)

// A checkpoint keeps only the last version of each key. It can also append its commits to the
// base's archive, which then has every commit from some timestamp up to that of the base.
//
// The archive is a sequence of opaque records. Most are in immutable segments, which are written
// before the metadata entry that lists them is committed, and deleted after one that does not.

// archiveKey is the metadata key of a diffpb.Archive. Callers of this package must not use it.
const archiveKey = "storage/archive"

const (
	archiveFormatVersion = 1
	// maxArchiveSegmentBytes bounds a segment, except for its last record.
	maxArchiveSegmentBytes = 2 << 20
)

// ErrNoSegment reports that a Base does not have a segment.
var ErrNoSegment = errors.New("storage: the archive segment does not exist")

// ErrDamagedSegment reports that a segment does not match its checksum.
var ErrDamagedSegment = errors.New("checksum mismatch; if no intact replica of the shard can take over, delete that file, and its commits are exported only as rows")

// SegmentStore holds the segments of a base's archive. They are independent of its views and batches.
type SegmentStore interface {
	// WriteSegment stores data atomically and durably.
	WriteSegment(name string, data []byte) error
	// ReadSegment returns the data of WriteSegment, or ErrNoSegment. Any other error also fails the engine.
	ReadSegment(name string) ([]byte, error)
	// TryReadSegment is like ReadSegment, but leaves the handling of errors to the caller.
	TryReadSegment(name string) ([]byte, error)
	ListSegments() (names []string, err error)
	DeleteSegment(name string) error
}

// ArchiveOptions tells a Checkpoint which commits to keep.
type ArchiveOptions struct {
	// After is the timestamp up to which no commit is needed.
	After kv.Timestamp
	// MinSegmentBytes bounds the records that stay in the metadata and in memory.
	MinSegmentBytes int
	// Encode turns commits into records, each with the timestamp of its last commit. Checkpoint.Run calls it.
	Encode func(commits iter.Seq[kv.Commit]) iter.Seq2[kv.Timestamp, []byte]
}

// CommitCounters are totals since a Store was opened. Commits count with their size before ArchiveOptions.Encode.
type CommitCounters struct {
	AppliedBytes uint64
	// ArchivedBytes of commits have become RecordBytes of the archive.
	ArchivedBytes, RecordBytes uint64
}

// archive is immutable. Its Archive is nil if the base has none.
type archive struct {
	*diffpb.Archive
	byteCount int64
}

func newArchive(listing *diffpb.Archive) archive {
	created := archive{Archive: listing, byteCount: int64(len(listing.GetTail()))}
	for _, listed := range listing.GetSegments() {
		created.byteCount += int64(listed.ByteCount)
	}
	return created
}

func isArchiveEntry(entry Meta) bool { return entry.Key == archiveKey }

func decodeArchive(meta []Meta) (archive, error) {
	index := slices.IndexFunc(meta, isArchiveEntry)
	if index < 0 {
		return archive{}, nil
	}
	listing := &diffpb.Archive{}
	if err := listing.UnmarshalVT(meta[index].Value); err != nil {
		return archive{}, fmt.Errorf("decode the list of archive segments: %w", err)
	}
	if listing.FormatVersion != archiveFormatVersion {
		return archive{}, fmt.Errorf("the archive has format version %d, but this binary supports only %d", listing.FormatVersion, archiveFormatVersion)
	}
	return newArchive(listing), nil
}

// encode returns the update that stores or deletes the archive.
func (a archive) encode() (entry Meta, err error) {
	if entry.Key = archiveKey; a.Archive != nil {
		entry.Value, err = a.MarshalVT()
	}
	return entry, err
}

func (a archive) countSegmentsUpTo(timestamp kv.Timestamp) int {
	segments := a.GetSegments()
	return sort.Search(len(segments), func(index int) bool { return kv.Timestamp(segments[index].UpTo) > timestamp })
}

// dropUpTo returns a new listing that starts at timestamp, unless a starts later.
func (a archive) dropUpTo(timestamp kv.Timestamp) *diffpb.Archive {
	listing := &diffpb.Archive{
		FormatVersion: archiveFormatVersion, After: max(a.GetAfter(), uint64(timestamp)),
		Segments: slices.Clone(a.GetSegments()[a.countSegmentsUpTo(timestamp):]),
	}
	if a.GetTailUpTo() > uint64(timestamp) {
		listing.Tail, listing.TailUpTo = slices.Clip(a.Tail), a.TailUpTo
	}
	return listing
}

func getSegmentName(listed *diffpb.ArchiveSegment) string {
	return fmt.Sprintf("%d-%016x", listed.UpTo, listed.Checksum)
}

// listMissingSegments returns the segments of a that store lacks, in ascending order.
func (a archive) listMissingSegments(store SegmentStore) ([]*diffpb.ArchiveSegment, error) {
	if len(a.GetSegments()) == 0 {
		return nil, nil
	}
	names, err := store.ListSegments()
	slices.Sort(names)
	return slices.DeleteFunc(slices.Clone(a.Segments), func(listed *diffpb.ArchiveSegment) bool {
		_, exists := slices.BinarySearch(names, getSegmentName(listed))
		return exists
	}), err
}

func (a archive) deleteUnlistedSegments(store SegmentStore) error {
	isListed := map[string]bool{}
	for _, listed := range a.GetSegments() {
		isListed[getSegmentName(listed)] = true
	}
	names, err := store.ListSegments()
	for _, name := range names {
		if err == nil && !isListed[name] {
			err = store.DeleteSegment(name)
		}
	}
	return err
}

// HasArchive reports whether the base has an archive, which may be without records.
func (s *Store) HasArchive() bool { return s.archive.Archive != nil }

// MeasureArchiveBytes returns the size of the archive, without what a checkpoint with ArchiveOptions.After would delete.
func (s *Store) MeasureArchiveBytes(after kv.Timestamp) int64 {
	if !s.HasArchive() || after >= s.view.timestamp {
		return 0
	}
	byteCount := s.archive.byteCount
	for _, listed := range s.archive.Segments[:s.archive.countSegmentsUpTo(after)] {
		byteCount -= int64(listed.ByteCount)
	}
	return byteCount
}

// CanShrinkArchive reports whether a checkpoint with ArchiveOptions.After would delete a segment or the whole archive.
func (s *Store) CanShrinkArchive(after kv.Timestamp) bool {
	return s.HasArchive() && (after >= s.view.timestamp || s.archive.countSegmentsUpTo(after) > 0)
}

// NewSegmentDeletion returns a blocking function that frees the archive's segments without a checkpoint, so it may run
// beside an Import. The metadata still lists them, and a later reader finds a gap.
func (s *Store) NewSegmentDeletion() func() error {
	store, listed := s.base, s.archive.GetSegments()
	return func() error {
		names, err := store.ListSegments()
		slices.Sort(names)
		for _, segment := range listed {
			name := getSegmentName(segment)
			if _, exists := slices.BinarySearch(names, name); exists && err == nil {
				err = store.DeleteSegment(name)
			}
		}
		return err
	}
}

// GetCommitCounters returns the totals of Apply and of the finished checkpoints.
func (s *Store) GetCommitCounters() CommitCounters { return s.counters }

// archiveUpdate is the part of a Checkpoint that changes the archive.
type archiveUpdate struct {
	ArchiveOptions
	previous, next archive
	// commits is nil if the archive ends.
	commits iter.Seq[kv.Commit]
	// mayHaveUnlistedSegments is as in Store.
	mayHaveUnlistedSegments    bool
	archivedBytes, recordBytes uint64
}

// ArchiveCommits makes c, which BeginCheckpoint has just returned, continue the archive. Any other checkpoint deletes it.
func (s *Store) ArchiveCommits(c *Checkpoint, options ArchiveOptions) {
	if options.After >= c.delta.upTo {
		return
	}
	if !s.HasArchive() {
		options.After = max(options.After, s.view.timestamp)
	}
	references := s.delta.commits[s.delta.countCommitsUpTo(options.After):s.delta.countCommitsUpTo(c.delta.upTo)]
	frozen := &delta{segments: slices.Clone(s.delta.segments), firstSegmentNumber: s.delta.firstSegmentNumber, commits: slices.Clone(references)}
	c.archive.ArchiveOptions, c.archive.commits = options, frozen.listCommitsBetween(options.After, c.delta.upTo)
}

// writeSegments sets u.next, and returns meta with its update.
func (u *archiveUpdate) writeSegments(store SegmentStore, meta []Meta) ([]Meta, error) {
	if u.commits == nil && u.previous.Archive == nil {
		return meta, nil
	}
	if u.commits != nil {
		listing := u.previous.dropUpTo(u.After)
		for upTo, record := range u.Encode(u.countCommits) {
			listing.Tail, listing.TailUpTo = kv.AppendField(listing.Tail, record), uint64(upTo)
			u.recordBytes += uint64(len(record))
			if err := maybeWriteTail(store, listing, maxArchiveSegmentBytes); err != nil {
				return nil, err
			}
		}
		if err := maybeWriteTail(store, listing, max(u.MinSegmentBytes, 1)); err != nil {
			return nil, err
		}
		u.next = newArchive(listing)
	}
	isDeleting := u.commits == nil || u.previous.countSegmentsUpTo(u.After) > 0
	u.mayHaveUnlistedSegments = u.mayHaveUnlistedSegments || isDeleting
	entry, err := u.next.encode()
	return append(slices.Clip(meta), entry), err
}

func (u *archiveUpdate) countCommits(yield func(kv.Commit) bool) {
	for commit := range u.commits {
		if u.archivedBytes += uint64(commit.MaxEncodedBytes()); !yield(commit) {
			return
		}
	}
}

// maybeWriteTail turns a tail of at least minBytes into a segment.
func maybeWriteTail(store SegmentStore, listing *diffpb.Archive, minBytes int) error {
	tail := listing.Tail
	if len(tail) < minBytes {
		return nil
	}
	written := &diffpb.ArchiveSegment{UpTo: listing.TailUpTo, ByteCount: uint64(len(tail)), Checksum: xxhash.Sum64(tail)}
	listing.Segments, listing.Tail, listing.TailUpTo = append(listing.Segments, written), nil, 0
	return store.WriteSegment(getSegmentName(written), tail)
}

// ArchiveReader reads the records of an archive in order. Its methods block, and no checkpoint may run meanwhile.
type ArchiveReader struct {
	store SegmentStore
	// after is the parameter of NewArchiveReader.
	after kv.Timestamp
	// unread has the segments and the tail that follow records.
	unread  *diffpb.Archive
	records []byte
}

// NewArchiveReader returns a reader of the records that end above after.
func (s *Store) NewArchiveReader(after kv.Timestamp) *ArchiveReader {
	start := after
	if !s.HasArchive() {
		start = max(after, s.view.timestamp)
	}
	return &ArchiveReader{store: s.base, after: after, unread: s.archive.dropUpTo(start)}
}

// FindGap returns the timestamps (after, upTo] outside which the reader has every commit of the base. after is zero
// if the archive starts above the reader. The reader still returns the records that it has in between. It must precede ReadRecord.
func (reader *ArchiveReader) FindGap() (after, upTo kv.Timestamp, err error) {
	unread := reader.unread
	missing, err := archive{Archive: unread}.listMissingSegments(reader.store)
	if len(missing) == 0 {
		return 0, kv.Timestamp(unread.After), err
	}
	// An operator has deleted a damaged segment.
	if index := slices.Index(unread.Segments, missing[0]); index > 0 && kv.Timestamp(unread.After) <= reader.after {
		after = kv.Timestamp(unread.Segments[index-1].UpTo)
	}
	upTo = kv.Timestamp(missing[len(missing)-1].UpTo)
	unread.Segments = slices.DeleteFunc(unread.Segments, func(listed *diffpb.ArchiveSegment) bool {
		isMissing := len(missing) > 0 && listed == missing[0]
		if isMissing {
			missing = missing[1:]
		}
		return isMissing
	})
	return after, upTo, err
}

// ReadRecord returns the next record, or false at the end. The first ones may have commits from before the start.
// After ErrNoSegment, for a segment that was deleted since FindGap, the next call continues with the following segment.
func (reader *ArchiveReader) ReadRecord() (record []byte, ok bool, err error) {
	if unread := reader.unread; len(reader.records) == 0 && len(unread.Segments) == 0 {
		reader.records, unread.Tail = unread.Tail, nil
	} else if len(reader.records) == 0 {
		name, checksum := getSegmentName(unread.Segments[0]), unread.Segments[0].Checksum
		unread.Segments = unread.Segments[1:]
		if reader.records, err = reader.store.TryReadSegment(name); err == nil && xxhash.Sum64(reader.records) != checksum {
			reader.records, err = nil, ErrDamagedSegment
		}
		if err != nil {
			return nil, false, fmt.Errorf("read archive segment %s: %w", name, err)
		}
	}
	if len(reader.records) == 0 {
		return nil, false, nil
	}
	if record, reader.records, ok = kv.CutField(reader.records); !ok {
		return nil, false, errors.New("a record of the archive is truncated")
	}
	return record, true, nil
}
