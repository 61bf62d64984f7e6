package incarnation

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// DigestCommit returns the term that commit adds to a shard's commit digest. The result is part of the disk format.
func DigestCommit(commit kv.Commit) uint64 {
	// The finalizer of SplitMix64 keeps the differences of two commits from cancelling in the sum.
	mixBits := func(value uint64) uint64 {
		value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
		value = (value ^ value>>27) * 0x94d049bb133111eb
		return value ^ value>>31
	}
	return mixBits(mixBits(HashCommit(commit)) + uint64(commit.Timestamp))
}

// DigestCommitsAbove returns the sum of DigestCommit over the commits above timestamp.
func DigestCommitsAbove(commits []kv.Commit, timestamp kv.Timestamp) (sum uint64) {
	for _, commit := range commits {
		if commit.Timestamp > timestamp {
			sum += DigestCommit(commit)
		}
	}
	return sum
}

// ComputeBatchDigest returns the commit digest at a timestamp within batch, or zero.
func ComputeBatchDigest(batch *wire.ChangeBatch, timestamp kv.Timestamp) uint64 {
	if batch.UpToDigest == 0 || timestamp == kv.Timestamp(batch.UpTo) {
		return batch.UpToDigest
	}
	commits, err := batch.DecodeCommits()
	if err != nil {
		return 0
	}
	return batch.UpToDigest - DigestCommitsAbove(commits, timestamp)
}

// GetDigestStart returns wire.Incarnation.DigestStart of the incarnation that covers timestamp, or false if it has none.
func (chain Chain) GetDigestStart(timestamp kv.Timestamp) (start kv.Timestamp, isKnown bool) {
	covering := chain.find(timestamp)
	return kv.Timestamp(covering.GetDigestStart()), covering != nil && covering.DigestStart != nil
}

// Split returns the chain in which a new incarnation covers the part of split.Id above split.Start.
func (chain Chain) Split(split *wire.IncarnationSplit) Chain {
	index := slices.IndexFunc(chain, func(element *wire.Incarnation) bool { return element.Id == split.Id })
	if index < 0 {
		return chain
	}
	next := chain[index].CloneVT()
	next.Id, next.Start, next.UnknownUpTo = split.NewId, max(next.Start, split.Start), split.UnknownUpTo
	// Nothing shows which votes precede the memory snapshot.
	next.FollowsRecovery, next.LeaderNode, next.LastVote = false, 0, 0
	return slices.Concat(chain[:index+1], Chain{next}, chain[index+1:])
}
