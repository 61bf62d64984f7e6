package changelog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
)

// Header describes a segment, which has the commits from the End of its predecessor in the chain to its own.
type Header struct {
	DeploymentID string `json:"deployment_id"`
	Sequence     uint64 `json:"sequence"`
	// Chain is the Sequence of the first segment after the last gap.
	Chain uint64   `json:"chain"`
	End   Position `json:"end"`
	// Token resumes the change feed at End.
	Token []byte `json:"token"`
	// PreviousDigest is the digest of the preceding segment. It is empty if that is absent or damaged, or if 148423d wrote this one.
	PreviousDigest string `json:"previous_digest,omitempty"`
	// LostChains has the earlier chains of which the deployment has lost commits.
	LostChains []LostChain `json:"lost_chains,omitempty"`
	// SegmentInterval is how long the writer collects commits for a segment. It is zero if 148423d wrote this one.
	SegmentInterval time.Duration `json:"segment_interval_ns,omitempty"`
	// Retention is how far back the backup must be able to restore. It is zero if no writer since 36b4e663 has been told.
	Retention time.Duration `json:"retention_ns,omitempty"`
	// FromStandby means that the standby site has served the feed at End. It is not stored.
	FromStandby bool `json:"-"`
	// TimeIndex has the first commit with each wall time.
	TimeIndex []timeIndexEntry `json:"time_index,omitempty"`
}

// LostChain is a chain of which the deployment has kept only the commits up to KeptUpTo.
type LostChain struct {
	Chain    uint64           `json:"chain"`
	KeptUpTo client.Timestamp `json:"kept_up_to"`
	// End is the timestamp at which the chain's last readable segment ends. It is zero if 4ec7aff2 or an earlier release has written the record.
	End client.Timestamp `json:"end,omitempty"`
}

// ComputeDigest identifies the segment together with all its predecessors. It is empty for a Header without a chain.
func (h Header) ComputeDigest() string {
	if h.Chain == 0 {
		return ""
	}
	fields := fmt.Appendf(nil, "%q %d %d %d %d %d %x %s", h.DeploymentID, h.Sequence, h.Chain, uint64(h.End.Timeline), uint64(h.End.Timestamp), h.End.Time.UnixNano(), h.Token, h.PreviousDigest)
	return fmt.Sprintf("%.16x", sha256.Sum256(fields))
}

// StartsChain reports whether a gap precedes the segment.
func (h Header) StartsChain() bool { return h.Chain == h.Sequence }

// follows reports whether h was written as the successor of previous. Without a digest, it can only check that they fit.
func (h Header) follows(previous Header) bool {
	switch {
	case h.PreviousDigest != "":
		return h.PreviousDigest == previous.ComputeDigest()
	case h.DeploymentID != previous.DeploymentID:
		return false
	case h.StartsChain():
		return true
	}
	repeatsCommits := len(h.TimeIndex) > 0 && h.TimeIndex[0].Timestamp <= previous.End.Timestamp
	return h.Chain == previous.Chain && h.End.Timestamp >= previous.End.Timestamp && !repeatsCommits
}

type timeIndexEntry struct {
	Timestamp client.Timestamp `json:"timestamp"`
	UnixNanos int64            `json:"unix_ns"`
}

// resolve returns the position that point selects, which must be within the segment.
func (h Header) resolve(point Point) Position {
	position := h.End
	for _, entry := range h.TimeIndex {
		if commit := (Position{h.End.Timeline, entry.Timestamp, time.Unix(0, entry.UnixNanos).UTC()}); point.Compare(commit) < 0 {
			position = commit
			position.Timestamp--
			break
		}
	}
	if point.Time.IsZero() {
		position.Timestamp = point.Timestamp
	} else {
		position.Time = point.Time.UTC()
	}
	return position
}

// DateTimestamp returns the time of the segment's commit at timestamp. Unless isCommit, it returns the segment's next time above timestamp.
func (h Header) DateTimestamp(timestamp client.Timestamp, isCommit bool) time.Time {
	if isCommit {
		for _, entry := range slices.Backward(h.TimeIndex) {
			if entry.Timestamp <= timestamp {
				return time.Unix(0, entry.UnixNanos).UTC()
			}
		}
	}
	return h.resolve(Point{Timestamp: timestamp}).Time
}

// Segment is a segment in memory.
type Segment struct {
	Header
	// records holds encoded records in commit order.
	records     []byte
	recordCount int
}

// Encode returns the contents of the segment's file.
func (s *Segment) Encode() ([]byte, error) {
	type reference struct {
		key    []byte
		offset int
	}
	references := make([]reference, 0, s.recordCount)
	for rest := s.records; len(rest) > 0; {
		record, next, _ := recordfile.CutRecord(rest)
		references, rest = append(references, reference{record.Key, len(s.records) - len(rest)}), next
	}
	slices.SortFunc(references, func(left, right reference) int {
		return cmp.Or(bytes.Compare(left.key, right.key), left.offset-right.offset)
	})
	var writer recordfile.Writer
	for _, reference := range references {
		record, _, _ := recordfile.CutRecord(s.records[reference.offset:])
		writer.Add(record)
	}
	metadata, err := json.Marshal(s.Header)
	if err != nil {
		return nil, err
	}
	contents, _, err := writer.Finish(metadata)
	return contents, err
}
