package loadsample

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// maxKeyCount is the number of a request's keys that a Sample names.
const maxKeyCount = 16

// Sample is one request and its response. It is immutable after Finish.
type Sample struct {
	sampler    *Sampler
	level      int
	callerName string
	shardCount int
	startTime  time.Time
	// requestedKeys has the element of keys and the shard of each key of a Get, until the response has arrived.
	requestedKeys []keyReference

	keys   []keyUsage
	shards map[kv.ShardID]*usage
	total  usage
	// lockWait is the duration of a request for locks.
	lockWait time.Duration
}

// usage is what one request has done with a key, with a shard, or in all.
type usage struct {
	byteCount                      int
	isWrite, isLocked, hasConflict bool
}

type keyUsage struct {
	usage
	key   []byte
	shard kv.ShardID
}

// keyReference has a negative index if the Sample does not name the key.
type keyReference struct {
	index int
	shard kv.ShardID
}

// isCounted selects the requests for rows, and one of the copies of a commit that has been sent to several nodes.
func isCounted(request *pb.Request, shardCount int) bool {
	if commit := request.Commit; len(commit.GetVoteShards()) > 0 && len(commit.Mutations) > 0 {
		return slices.Contains(commit.VoteShards, uint32(kv.ShardOfKey(commit.Mutations[0].GetKey(), shardCount)))
	}
	return request.Commit != nil || request.Scan != nil || request.Get != nil && !request.Get.Unlock
}

func (s *Sample) recordRequest(request *pb.Request) {
	s.shards = map[kv.ShardID]*usage{}
	get, commit := request.Get, request.Commit
	for index, key := range get.GetKeys() {
		isLocked := get.LockOwner != 0 && index+int(get.UnlockedKeyCount) < len(get.Keys)
		s.requestedKeys = append(s.requestedKeys, s.addKey(key, usage{byteCount: len(key), isLocked: isLocked}))
	}
	if request.Scan != nil {
		s.addRange(request.Scan.Range, usage{})
	}
	for _, mutation := range commit.GetMutations() {
		switch {
		case mutation.GetRange() != nil && len(s.keys) < maxKeyCount:
			s.addRange(mutation.Range, usage{isWrite: true})
		case mutation.GetRange() == nil:
			s.addKey(mutation.GetKey(), usage{byteCount: len(mutation.GetKey()) + len(mutation.GetValue()), isWrite: true})
		}
	}
	for _, condition := range commit.GetConditions() {
		s.addKey(condition.GetKey(), usage{})
	}
	for _, key := range commit.GetReadKeys() {
		s.addKey(key, usage{})
	}
}

func (u *usage) merge(other usage) {
	u.byteCount += other.byteCount
	u.isWrite, u.isLocked, u.hasConflict = u.isWrite || other.isWrite, u.isLocked || other.isLocked, u.hasConflict || other.hasConflict
}

func (s *Sample) addKey(key []byte, added usage) keyReference {
	reference := keyReference{shard: kv.ShardOfKey(key, s.shardCount)}
	reference.index = slices.IndexFunc(s.keys, func(known keyUsage) bool { return bytes.Equal(known.key, key) })
	if reference.index < 0 && (len(s.keys) < maxKeyCount || added.hasConflict) && len(key) <= kv.MaxKeyBytes {
		reference.index, s.keys = len(s.keys), append(s.keys, keyUsage{key: bytes.Clone(key), shard: reference.shard})
	}
	s.addUsage(reference, added)
	return reference
}

// addRange counts keyRange for its start, and for each shard that it covers.
func (s *Sample) addRange(keyRange *pb.KeyRange, added usage) {
	start := keyRange.GetStart()
	only, isOneShard := kv.ShardOfRange(kv.Range{Start: start, End: keyRange.GetEnd()}, s.shardCount)
	if keyRange != nil && keyRange.Shard != nil {
		only, isOneShard = kv.ShardID(*keyRange.Shard), true
	}
	for shard := range kv.ShardID(s.shardCount) {
		if !isOneShard || shard == only {
			s.addUsage(keyReference{-1, shard}, added)
		}
	}
	s.keys = append(s.keys, keyUsage{added, bytes.Clone(start[:min(len(start), kv.MaxKeyBytes)]), only})
}

func (s *Sample) addUsage(reference keyReference, added usage) {
	if reference.index >= 0 {
		s.keys[reference.index].merge(added)
	}
	if s.shards[reference.shard] == nil {
		s.shards[reference.shard] = &usage{}
	}
	s.shards[reference.shard].merge(added)
	s.total.merge(added)
}

// Finish adds the sample to the sessions. It retains no part of response.
func (s *Sample) Finish(response *pb.Response) {
	for index, value := range response.Get.GetValues() {
		s.addUsage(s.requestedKeys[index], usage{byteCount: len(value.GetValue())})
	}
	for _, row := range response.Scan.GetRows() {
		s.addUsage(keyReference{len(s.keys) - 1, kv.ShardOfKey(row.Key, s.shardCount)}, usage{byteCount: len(row.Key) + len(row.Value)})
	}
	if failure := response.Error; failure.GetCode() == pb.Error_CONFLICT {
		if s.total.hasConflict = true; len(failure.Key) > 0 {
			s.addKey(failure.Key, usage{hasConflict: true})
		}
	}
	if s.requestedKeys = nil; s.total.isLocked {
		s.lockWait = time.Since(s.startTime)
	}
	s.sampler.addSample(s)
}

func (s *Sample) measureMemory() int {
	const sampleBytes, keyBytes, shardBytes = 320, 64, 48
	byteCount := sampleBytes + len(s.shards)*shardBytes
	for _, used := range s.keys {
		byteCount += keyBytes + len(used.key)
	}
	return byteCount
}
