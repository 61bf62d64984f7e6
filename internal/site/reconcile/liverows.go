package reconcile

import (
	"bytes"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A diverged base exports every row above the common timestamp, because its tables do not say which commit wrote a row.
// The primary may have inherited some of those commits, so a row that it has with the same version and value gets no entry.

// divergedRow is the only write of the entry id.
type divergedRow struct {
	id         entryID
	key, value []byte
}

// liveRowFilter holds the rows of a source's batches that have yet to be compared with the primary's.
type liveRowFilter struct {
	unchecked []divergedRow
	liveIDs   map[entryID]bool
}

// listDivergedRows returns the puts in batches that stand for the rows of a diverged base. convertBatches must have accepted batches.
func listDivergedRows(batches []*wire.LostBatch) (rows []divergedRow) {
	rowParticipants := kv.ShardList(nil).Append(kv.ControlGroup)
	for _, lost := range batches {
		if !lost.Diverged {
			continue
		}
		commits, _ := lost.Batch.DecodeCommits()
		for _, commit := range commits {
			if !bytes.Equal(commit.Participants, rowParticipants) {
				continue
			}
			for mutation := range commit.Mutations.All() {
				if mutation.Kind == kv.Put && !kv.IsSystemKey(mutation.Key) {
					rows = append(rows, divergedRow{entryID{commit.Timestamp, commit.ID, commit.Fingerprint}, mutation.Key, mutation.Payload})
				}
			}
		}
	}
	return rows
}

// listNextKeys returns the keys for the next call of compareValues.
func (f *liveRowFilter) listNextKeys() (keys [][]byte) {
	for _, row := range f.unchecked[:min(len(f.unchecked), rowsPerRead)] {
		keys = append(keys, row.key)
	}
	return keys
}

// compareValues takes the primary's values for a prefix of listNextKeys. After the last, it returns logRows without the entries of live rows.
func (f *liveRowFilter) compareValues(values []*pb.Value, logRows []*pb.Mutation) []*pb.Mutation {
	for index, value := range values {
		if row := f.unchecked[index]; value.Found && kv.Timestamp(value.Version) == row.id.timestamp && bytes.Equal(value.Value, row.value) {
			if f.liveIDs == nil {
				f.liveIDs = map[entryID]bool{}
			}
			f.liveIDs[row.id] = true
		}
	}
	if f.unchecked = f.unchecked[len(values):]; len(f.unchecked) > 0 {
		return logRows
	}
	liveIDs := f.liveIDs
	*f = liveRowFilter{}
	return slices.DeleteFunc(logRows, func(row *pb.Mutation) bool {
		id, err := decodeKey(row.Key)
		return err == nil && liveIDs[id]
	})
}

// checkDivergedRows compares the next rows of s with the primary's. After an error, the next call repeats them.
func (c *Collector) checkDivergedRows(s *source) {
	c.commitCount++
	c.callGateway(&s.task, &pb.Request{Get: &pb.GetRequest{Keys: s.filter.listNextKeys(), ReadPoint: c.newReadPoint()}}, func(response *pb.Response) {
		c.commitCount--
		s.rows = s.filter.compareValues(response.GetGet().GetValues(), s.rows)
	})
}
