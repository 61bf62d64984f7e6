package shardstate

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

const (
	// prefetchedRecordCount is about as many records as a core can have cache misses in flight for.
	prefetchedRecordCount = 16
	// prepareDepthCount is the length of the chain to a prepare's mutations: a slot, the Prepare and its body.
	prepareDepthCount prefetch.Depth = 3
)

// upcomingRecord is a commit, a prepare or a decision that is about to be applied.
type upcomingRecord struct {
	kind      byte
	id        kv.TxnID
	mutations kv.Mutations
	// decided is the prepare that a decision refers to, or nil.
	decided *Prepare
}

// prefetchStatus precedes GetStatus.
func (s *State) prefetchStatus(id kv.TxnID) {
	s.prepares.byID.Prefetch(id)
	if len(s.outcomes.buckets) > 0 {
		s.outcomes.findBucket(id).outcomes.Prefetch(id)
	}
}

// prefetchCommits precedes storeCommit.
func (s *State) prefetchCommits(commits []kv.Commit) {
	for _, commit := range commits {
		s.prefetchStatus(commit.ID)
	}
	for depth := range storage.KeyDepthCount {
		for _, commit := range commits {
			s.store.PrefetchMutations(commit.Mutations, depth)
		}
	}
}

// prefetchRecords returns the number of reader's next records that it has prefetched for. It stops at one about no transaction.
func (s *State) prefetchRecords(reader recordReader) int {
	records := make([]upcomingRecord, 0, prefetchedRecordCount)
	for len(records) < cap(records) {
		record, ok := reader.readUpcoming()
		if !ok {
			break
		}
		records = append(records, record)
	}
	for depth := range prepareDepthCount + storage.KeyDepthCount {
		for index := range records {
			s.prefetchRecord(&records[index], depth)
		}
	}
	return len(records)
}

func (r *recordReader) readUpcoming() (record upcomingRecord, ok bool) {
	if len(r.rest) == 0 {
		return record, false
	}
	switch record.kind = r.readBytes(1)[0]; record.kind {
	case recordCommit:
		commit := r.readCommit()
		record.id, record.mutations = commit.ID, commit.Mutations
	case recordPrepare:
		commit, _, _ := kv.CutCommit(r.readPrepareBody())
		record.id = commit.ID
	case recordDecision:
		record.id, _ = r.readTxnID(), r.readTimestamp()
	default:
		return record, false
	}
	return record, r.err == nil
}

func (s *State) prefetchRecord(record *upcomingRecord, depth prefetch.Depth) {
	if depth == 0 {
		s.prefetchStatus(record.id)
	}
	switch {
	case record.kind == recordCommit:
		s.store.PrefetchMutations(record.mutations, depth)
	case record.kind == recordDecision && depth == 1:
		record.decided, _ = s.prepares.byID.Get(record.id)
		prefetch.Value(record.decided)
	case record.decided != nil && depth == 2:
		prefetch.Slice(record.decided.body)
	case record.decided != nil:
		s.store.PrefetchMutations(record.decided.Mutations, depth-prepareDepthCount)
	}
}
