package bulk

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Sequence applies mutations in order and exactly once, in transactions that move one cursor.
// The mutations come in numbered, immutable parts, so a resumed run need not read the parts
// that are committed. It is not safe for concurrent use, and unusable after an error.
type Sequence struct {
	cursor     *job.Cursor
	progress   *Progress
	batchBytes int64
	// resumed is where an earlier run has stopped, and current is after the last Write.
	resumed, current sequencePosition

	// filling is built while sent commits.
	filling, sent *client.OneShot
	counts        Counts
	// amountSum is the sum of the magnitudes of the Adds in filling.
	amountSum uint64
	// sentResult is nil unless sent is in flight.
	sentResult chan error
}

type sequencePosition struct{ part, mutationCount uint64 }

// NewSequence returns a Sequence that commits about batchBytes at a time. The caller must call Flush.
func NewSequence(cursor *job.Cursor, batchBytes int64, progress *Progress) *Sequence {
	s := &Sequence{cursor: cursor, progress: progress, batchBytes: batchBytes, filling: new(client.OneShot), sent: new(client.OneShot)}
	if part, length := binary.Uvarint(cursor.Position()); length > 0 {
		s.resumed.part = part
		s.resumed.mutationCount, _ = binary.Uvarint(cursor.Position()[length:])
	}
	return s
}

// GetFirstPendingPart returns the part below which an earlier run has committed everything.
func (s *Sequence) GetFirstPendingPart() uint64 { return s.resumed.part }

// StartPart precedes the mutations of part, which must be above the previous one.
func (s *Sequence) StartPart(part uint64) { s.current = sequencePosition{part: part} }

// Write copies mutation into the open transaction, and blocks while the database is behind.
func (s *Sequence) Write(ctx context.Context, mutation kv.Mutation) error {
	counts := CountRow(mutation.Key, mutation.Payload)
	if s.current.part < s.resumed.part || s.current.part == s.resumed.part && s.current.mutationCount < s.resumed.mutationCount {
		s.current.mutationCount++
		s.progress.AddSkipped(counts)
		return nil
	}
	switch mutation.Kind {
	case kv.Put:
		s.filling.Put(mutation.Key, mutation.Payload)
	case kv.Delete:
		s.filling.Delete(mutation.Key)
	case kv.Add:
		if err := s.addAmount(ctx, mutation.Key, mutation.Operand().Amount); err != nil {
			return err
		}
	}
	s.current.mutationCount++
	if s.counts = s.counts.Add(counts); s.counts.fills(s.batchBytes) {
		return s.startCommit(ctx)
	}
	return nil
}

// addAmount ends the transaction first if its Adds to one key, which a node sums, could overflow.
func (s *Sequence) addAmount(ctx context.Context, key []byte, amount int64) (err error) {
	magnitude := uint64(max(amount, -amount))
	if magnitude > math.MaxInt64 || s.amountSum+magnitude > math.MaxInt64 {
		err = s.startCommit(ctx)
	}
	s.amountSum += magnitude
	s.filling.Add(key, amount)
	return err
}

// startCommit waits for the previous transaction, and sends the open one unless it is empty.
func (s *Sequence) startCommit(ctx context.Context) error {
	if err := s.waitForCommit(); err != nil || s.counts.RowCount == 0 {
		return err
	}
	batch, counts, result := s.filling, s.counts, make(chan error, 1)
	position := binary.AppendUvarint(binary.AppendUvarint(nil, s.current.part), s.current.mutationCount)
	s.filling, s.sent, s.counts, s.amountSum, s.sentResult = s.sent, batch, Counts{}, 0, result
	go func() {
		err := s.cursor.Commit(ctx, batch, position)
		if err == nil {
			s.progress.Add(counts)
			recycleBatch(batch, counts, s.batchBytes)
		}
		result <- err
	}()
	return nil
}

func (s *Sequence) waitForCommit() (err error) {
	if s.sentResult != nil {
		err, s.sentResult = <-s.sentResult, nil
	}
	return err
}

// Flush commits all mutations so far.
func (s *Sequence) Flush(ctx context.Context) error {
	if err := s.startCommit(ctx); err != nil {
		return err
	}
	return s.waitForCommit()
}
