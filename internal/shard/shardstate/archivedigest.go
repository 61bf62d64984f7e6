package shardstate

import (
	"fmt"
	"iter"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// A checkpoint that passes the standby removes the commits from which the digest at the standby's position follows.
// The archive's records keep them: each has the digest at its end, and the terms of the commits that it leaves out.

// archiveDigester adds those to the records of one checkpoint. It does nothing if the digest at its start is unknown.
type archiveDigester struct {
	// last is the digest at the end of the last record, or at the start of the first.
	last DigestPoint
	// terms ascend by timestamp, and are in no record yet.
	terms []digestTerm
}

type digestTerm struct {
	timestamp  kv.Timestamp
	value      uint64
	isArchived bool
}

// observeCommits returns selectArchived(commits), which must yield each commit before it reads the next.
func (d *archiveDigester) observeCommits(commits iter.Seq[kv.Commit], selectArchived func(iter.Seq[kv.Commit]) iter.Seq[kv.Commit]) iter.Seq[kv.Commit] {
	if d.last.Digest == 0 {
		return selectArchived(commits)
	}
	observed := func(yield func(kv.Commit) bool) {
		for commit := range commits {
			if d.terms = append(d.terms, digestTerm{timestamp: commit.Timestamp, value: incarnation.DigestCommit(commit)}); !yield(commit) {
				return
			}
		}
	}
	return func(yield func(kv.Commit) bool) {
		for commit := range selectArchived(observed) {
			if d.terms[len(d.terms)-1].isArchived = true; !yield(commit) {
				return
			}
		}
	}
}

// completeRecords sets the digests of records, and adds one without commits unless they reach upTo.
func (d *archiveDigester) completeRecords(records iter.Seq[*wire.ChangeBatch], upTo kv.Timestamp) iter.Seq[*wire.ChangeBatch] {
	if d.last.Digest == 0 {
		return records
	}
	return func(yield func(*wire.ChangeBatch) bool) {
		for record := range records {
			if !yield(d.completeRecord(record)) {
				return
			}
		}
		if d.last.Timestamp < upTo {
			yield(d.completeRecord(&wire.ChangeBatch{After: uint64(d.last.Timestamp), UpTo: uint64(upTo)}))
		}
	}
}

func (d *archiveDigester) completeRecord(record *wire.ChangeBatch) *wire.ChangeBatch {
	d.last.Timestamp = kv.Timestamp(record.UpTo)
	count := sort.Search(len(d.terms), func(index int) bool { return d.terms[index].timestamp > d.last.Timestamp })
	for _, term := range d.terms[:count] {
		if d.last.Digest += term.value; !term.isArchived {
			record.OmittedTimestamps = append(record.OmittedTimestamps, uint64(term.timestamp))
			record.OmittedDigestTerms = append(record.OmittedDigestTerms, term.value)
		}
	}
	d.terms, record.UpToDigest = d.terms[count:], d.last.Digest
	return record
}

// NewArchivedDigestReader returns a blocking function that reads the digest at timestamp, which is below the checkpoint, or zero
// if the archive has a gap there. It returns nil if the archive cannot have that digest. The function reads about one segment.
func (s *State) NewArchivedDigestReader(timestamp kv.Timestamp) func() (uint64, error) {
	// A checkpoint below deployment version 4 may have left out commits without recording their terms.
	if start, isKnown := s.incarnations.GetDigestStart(timestamp); !isKnown || timestamp <= start || !s.store.HasArchive() {
		return nil
	}
	reader := s.store.NewArchiveReader(timestamp)
	return func() (uint64, error) { return readArchivedDigest(reader, timestamp) }
}

func readArchivedDigest(reader *storage.ArchiveReader, timestamp kv.Timestamp) (uint64, error) {
	for {
		encoded, isFound, err := reader.ReadRecord()
		if !isFound {
			return 0, err
		}
		record := &wire.ChangeBatch{}
		if err := record.UnmarshalVT(encoded); err != nil {
			return 0, fmt.Errorf("decode a record of the archive: %w", err)
		}
		if kv.Timestamp(record.UpTo) > timestamp {
			return computeDigestWithinRecord(record, timestamp)
		}
	}
}

func computeDigestWithinRecord(record *wire.ChangeBatch, timestamp kv.Timestamp) (uint64, error) {
	if record.UpToDigest == 0 || kv.Timestamp(record.After) > timestamp {
		return 0, nil
	}
	commits, err := record.DecodeCommits()
	if err != nil {
		return 0, err
	}
	digest := record.UpToDigest - incarnation.DigestCommitsAbove(commits, timestamp)
	for index, omitted := range record.OmittedTimestamps {
		if kv.Timestamp(omitted) > timestamp {
			digest -= record.OmittedDigestTerms[index]
		}
	}
	return digest, nil
}
