package changehistory

import (
	"bytes"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

const (
	// maxVisitedCount bounds the time that a request for one of many partitions takes on the loop.
	maxVisitedCount = 2048
	// maxSampleCount bounds a reply about a long time without commits.
	maxSampleCount = 1024
)

// selectCommits returns the commits of the request's partition in (request.After, reply.UpTo].
// It lowers reply.UpTo to what fits into one reply, and sets its status and wall times.
func selectCommits(state *shardstate.State, request *wire.FetchChanges, reply *wire.Changes) []kv.Commit {
	after, upTo := kv.Timestamp(request.After), kv.Timestamp(reply.UpTo)
	var commits []kv.Commit
	byteCount, visitedCount, previous := 0, 0, after
	for commit := range state.ListCommits(after, upTo) {
		isSelected := isInPartition(commit.ID, request.Filter)
		if isSelected {
			byteCount += commit.MaxEncodedBytes()
		}
		isFull := byteCount > int(request.MaxBytes) && (len(commits) > 0 || !request.AcceptsLargeCommit) || visitedCount >= maxVisitedCount
		if isFull && commit.Timestamp > previous {
			upTo, reply.PrecedesLargeCommit = commit.Timestamp-1, isSelected && commit.MaxEncodedBytes() > int(request.MaxBytes)
			break
		}
		if visitedCount, previous = visitedCount+1, commit.Timestamp; isSelected {
			commits = append(commits, commit)
		}
	}
	reply.PreviousWallTime = state.GetPreviousWallTime(after)
	for timestamp, wallTime := range state.ListCloses(after, upTo) {
		reply.SampleTimestamps, reply.SampleWallTimes = append(reply.SampleTimestamps, uint64(timestamp)), append(reply.SampleWallTimes, wallTime)
		if timestamp >= upTo || len(reply.SampleTimestamps) == maxSampleCount {
			upTo = min(upTo, timestamp)
			break
		}
	}
	// A feed dates its start by the earliest sample of any shard, and no later commit below that. So a shard whose history ends there needs one too.
	if wallTime := state.GetWallTime(after); len(reply.SampleTimestamps) == 0 && upTo == after && wallTime != 0 {
		reply.SampleTimestamps, reply.SampleWallTimes = []uint64{request.After}, []int64{wallTime}
	}
	reply.Status, reply.UpTo = wire.Changes_FOUND, uint64(upTo)
	return commits[:sort.Search(len(commits), func(index int) bool { return commits[index].Timestamp > upTo })]
}

// isInPartition must never change, or a consumer would miss transactions during an upgrade.
func isInPartition(id kv.TxnID, filter *wire.ChangeFilter) bool {
	var encoded [kv.TxnIDBytes]byte
	return filter.GetPartitionCount() <= 1 || xxhash.Sum64(id.Append(encoded[:0]))%uint64(filter.PartitionCount) == uint64(filter.Partition)
}

// encodeCommits returns the value of wire.Changes.Commits.
func encodeCommits(commits []kv.Commit, filter *wire.ChangeFilter) (encoded []byte) {
	if filter.GetIsForRecovery() {
		for _, commit := range commits {
			encoded = kv.AppendCommit(encoded, commit)
		}
		return encoded
	}
	byteCount := 0
	for index := range commits {
		commit := &commits[index]
		if commit.Participants, commit.Mutations = nil, filterMutations(commit.Mutations, filter); len(commit.Mutations) > 0 {
			byteCount += commit.MaxEncodedBytes()
		}
	}
	encoded = make([]byte, 0, byteCount)
	for _, commit := range commits {
		if len(commit.Mutations) > 0 {
			encoded = kv.AppendCommit(encoded, commit)
		}
	}
	return encoded
}

// filterMutations returns mutations itself if all of them pass.
func filterMutations(mutations kv.Mutations, filter *wire.ChangeFilter) kv.Mutations {
	passes := func(key []byte) bool {
		return bytes.HasPrefix(key, filter.GetPrefix()) && (!kv.IsSystemKey(key) || filter.GetIncludesSystemKeys() && kv.HasTrait(key, kv.InSystemFeed))
	}
	allPass := true
	for mutation := range mutations.All() {
		allPass = allPass && passes(mutation.Key)
	}
	if allPass {
		return mutations
	}
	var filtered kv.Mutations
	for mutation := range mutations.All() {
		if passes(mutation.Key) {
			filtered = filtered.Append(mutation)
		}
	}
	return filtered
}
