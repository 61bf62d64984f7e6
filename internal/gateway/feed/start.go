package feed

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// start is where a request begins. Without a Timeline or a wallTime, that is the feed's limit.
type start struct {
	kv.FeedPosition
	hasProof bool
	wallTime int64
	// isUpperBound means that any earlier position serves too.
	isUpperBound bool
	// forkLoss is set for a token above a forced fork. The position is then that fork, where the token's proof has to be checked.
	forkLoss *pb.Error
}

func parseRequest(request *pb.WatchRequest) (start, *pb.Error) {
	hasToken, hasTimeline, hasWallTime := len(request.ResumeToken) > 0, request.Timeline != 0, request.StartWallTime != 0
	switch {
	case hasToken && hasTimeline || hasWallTime && (hasToken || hasTimeline):
		return start{}, newError(pb.Error_INVALID_ARGUMENT, "only one of resume_token, timeline and start_wall_time may be set")
	case (request.AfterTimestamp != 0 || request.AllowsEarlierStart) && !hasTimeline:
		return start{}, newError(pb.Error_INVALID_ARGUMENT, "after_timestamp and allows_earlier_start need timeline")
	case request.StartWallTime < 0 || request.EndWallTime < 0:
		return start{}, newError(pb.Error_INVALID_ARGUMENT, "start_wall_time (%d) and end_wall_time (%d) must not be negative", request.StartWallTime, request.EndWallTime)
	case request.Partition >= max(request.PartitionCount, 1):
		return start{}, newError(pb.Error_INVALID_ARGUMENT, "partition %d must be below partition_count %d", request.Partition, request.PartitionCount)
	case len(request.Prefix) > kv.MaxKeyBytes:
		return start{}, newError(pb.Error_LIMIT_EXCEEDED, "the prefix has %d bytes, and the limit is %d", len(request.Prefix), kv.MaxKeyBytes)
	case hasToken:
		position, err := kv.DecodeResumeToken(request.ResumeToken)
		if err != nil {
			return start{}, newError(pb.Error_INVALID_ARGUMENT, "%v", err)
		}
		return start{FeedPosition: position, hasProof: true}, nil
	}
	position := kv.FeedPosition{Timeline: request.Timeline, Timestamp: kv.Timestamp(request.AfterTimestamp), ID: kv.MaxTxnID}
	return start{FeedPosition: position, wallTime: request.StartWallTime, isUpperBound: request.AllowsEarlierStart}, nil
}

// isPartial reports whether some transactions at the start's timestamp remain to be delivered.
func (s start) isPartial() bool { return s.ID != kv.MaxTxnID && s.Timestamp > 0 }

// getAfter returns the timestamp above which the commits must be fetched.
func (s start) getAfter() kv.Timestamp {
	if s.isPartial() {
		return s.Timestamp - 1
	}
	return s.Timestamp
}

// followForks returns the same point in the commit order on the last of descendants (F3).
func (s start) followForks(descendants []*wire.Timeline) (start, *pb.Error) {
	for index, timeline := range descendants {
		fork := kv.Timestamp(timeline.ForkTimestamp)
		if s.Timestamp <= fork {
			continue
		}
		if mayHaveLostCommits := !timeline.Lossless && !timeline.KeepsAllCommits; mayHaveLostCommits && !s.isUpperBound || s.isPartial() {
			fork = wire.FindLowestFork(descendants[index:])
			failure := newError(pb.Error_HISTORY_DIVERGED, "position %v of timeline %016x is above the fork at %v: a forced promotion has lost the transactions between the two",
				s.Timestamp, s.Timeline, fork)
			failure.ForkTimestamp = uint64(fork)
			if !s.hasProof {
				return s, failure
			}
			s.Timestamp, s.ID, s.forkLoss = fork, kv.MaxTxnID, failure
			return s, nil
		}
		// The old timeline has no commit above this fork. The proof must hold
		// at the fork, because the token may be from before a rollback of the disks.
		s.Timestamp = fork
	}
	return s, nil
}
