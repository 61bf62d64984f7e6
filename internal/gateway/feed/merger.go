package feed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ErrNeedsFingerprints ends a feed before two requests that its consumer cannot distinguish. A token
// that the consumer built after the first would skip the second.
var ErrNeedsFingerprints = errors.New("the next two transactions share an ID and a timestamp: " +
	"resume from the last token with a Go client of release cf0baf1d or later, or set accepts_fingerprints")

// Merger turns the Windows of one Feed into responses. It belongs to the consumer's goroutine.
type Merger struct {
	request *pb.WatchRequest
	// unread has the commits above the last Window, one element per reply.
	unread    []encodedCommits
	wallTimes wallTimeTable
	// hasStarted means that the first response has been sent.
	hasStarted bool
	parts      []part
	builder    responseBuilder
}

type encodedCommits struct {
	shard uint32
	data  []byte
}

// part is one shard's mutations of a transaction.
type part struct {
	timestamp   kv.Timestamp
	id          kv.TxnID
	fingerprint kv.Fingerprint
	shard       uint32
	mutations   kv.Mutations
}

func compareParts(a, b part) int {
	if a.timestamp != b.timestamp {
		return cmp.Compare(a.timestamp, b.timestamp)
	}
	return cmp.Or(a.id.Compare(b.id), cmp.Compare(a.fingerprint, b.fingerprint), cmp.Compare(a.shard, b.shard))
}

// NewMerger returns the Merger for the Feed of request.
func NewMerger(request *pb.WatchRequest) *Merger { return &Merger{request: request} }

// Merge passes the responses for window to send, which must not retain them. It
// reports whether the request's end is reached.
func (m *Merger) Merge(window *Window, send func(*pb.WatchResponse) error) (isDone bool, err error) {
	for _, reply := range window.Replies {
		m.unread = append(m.unread, encodedCommits{reply.Shard, reply.Commits})
	}
	m.wallTimes.addSamples(window.Replies)
	defer m.wallTimes.discard(window.End.Timestamp)
	end, isDone := m.findEnd(window)
	defer func() { clear(m.parts) }()
	if err := m.decodeParts(end.Timestamp); err != nil {
		return false, err
	}
	start := window.Start
	if !m.hasStarted {
		if m.request.StartWallTime != 0 {
			start = window.getPosition(min(m.wallTimes.findTimestamp(m.request.StartWallTime-1), end.Timestamp))
			// A resume token from before the start would make the consumer get earlier transactions.
			if start == window.End && !isDone {
				return false, nil
			}
		}
		m.hasStarted = true
		if err := m.flush(start, send); err != nil || start == end {
			return isDone, err
		}
	}
	if err := m.addTransactions(start, end, send); err != nil {
		return false, err
	}
	return isDone, m.flush(end, send)
}

// getPosition returns the position after timestamp, or the nearest one within the window.
func (window *Window) getPosition(timestamp kv.Timestamp) kv.FeedPosition {
	if timestamp < window.Start.Timestamp || timestamp == window.Start.Timestamp && window.Start.ID == kv.MaxTxnID {
		return window.Start
	}
	position := window.End
	position.Timestamp = min(position.Timestamp, timestamp)
	return position
}

// findEnd returns how far window is to be delivered, and whether the request ends there.
func (m *Merger) findEnd(window *Window) (end kv.FeedPosition, isDone bool) {
	last := kv.MaxTimestamp
	if m.request.EndTimestamp != 0 {
		last = kv.Timestamp(m.request.EndTimestamp)
	}
	if wallTime := m.request.EndWallTime; wallTime != 0 && m.wallTimes.getWallTime(window.End.Timestamp) > wallTime {
		last = min(last, m.wallTimes.findTimestamp(wallTime))
	}
	return window.getPosition(last), last <= window.End.Timestamp
}

// decodeParts moves the unread commits up to end into parts, in commit order.
func (m *Merger) decodeParts(end kv.Timestamp) error {
	m.parts = m.parts[:0]
	for index := range m.unread {
		for commits := &m.unread[index]; len(commits.data) > 0; {
			commit, rest, ok := kv.CutCommit(commits.data)
			if !ok {
				return fmt.Errorf("a commit of shard %d is truncated", commits.shard)
			}
			if commit.Timestamp > end {
				break
			}
			m.parts, commits.data = append(m.parts, part{commit.Timestamp, commit.ID, commit.Fingerprint, commits.shard, commit.Mutations}), rest
		}
	}
	m.unread = slices.DeleteFunc(m.unread, func(commits encodedCommits) bool { return len(commits.data) == 0 })
	slices.SortFunc(m.parts, compareParts)
	return nil
}

// addTransactions adds the parts after start to the response, and sends it whenever it is full.
func (m *Merger) addTransactions(start, end kv.FeedPosition, send func(*pb.WatchResponse) error) error {
	previous := end
	for rest := m.parts; len(rest) > 0; {
		first, count := rest[0], 1
		for count < len(rest) && rest[count].id == first.id && rest[count].timestamp == first.timestamp {
			count++
		}
		parts := rest[:count]
		rest = rest[count:]
		order := cmp.Or(cmp.Compare(first.timestamp, start.Timestamp), first.id.Compare(start.ID))
		for len(parts) > 0 && (order < 0 || order == 0 && (start.NextFingerprint == 0 || parts[0].fingerprint < start.NextFingerprint)) {
			parts = parts[1:]
		}
		if len(parts) == 0 {
			continue
		}
		isIDReused := parts[0].fingerprint != parts[len(parts)-1].fingerprint
		if isIDReused && !m.request.AcceptsFingerprints {
			if len(m.builder.finish()) == 0 {
				return ErrNeedsFingerprints
			}
			return cmp.Or(m.flush(previous, send), ErrNeedsFingerprints)
		}
		if !m.builder.hasRoom(parts) {
			if err := m.flush(previous, send); err != nil {
				return err
			}
		}
		m.builder.addTransactions(parts, m.wallTimes.getWallTime(first.timestamp))
		previous.Timestamp, previous.ID, previous.NextFingerprint = first.timestamp, first.id, 0
	}
	return nil
}

// flush sends the transactions that have been added, with the token of position.
func (m *Merger) flush(position kv.FeedPosition, send func(*pb.WatchResponse) error) error {
	response := &pb.WatchResponse{
		Transactions: m.builder.finish(), ResolvedTimestamp: uint64(start{FeedPosition: position}.getAfter()),
		ResolvedWallTime: m.wallTimes.getWallTime(position.Timestamp), Timeline: position.Timeline, ResumeToken: position.EncodeToken(),
	}
	defer m.builder.reset()
	return send(response)
}
