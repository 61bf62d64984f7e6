// Package incarnation proves that two replicas of a shard have the same commits.
//
// Timestamps, terms and timeline IDs cannot: a restored or reinitialized disk
// issues them again. So every leader of a primary shard begins by logging a random
// ID, its incarnation. One leader has one log, and the commits up to a timestamp are
// final once it is resolved. Two replicas therefore have the same commits up to a
// timestamp if the same incarnation resolved it. A memory snapshot gives one leader two logs:
// commit digests detect that, and Split then restores the rule.
//
// Invariants:
//   - A Chain has no gaps, but may lack its oldest incarnations.
//   - A Chain and its elements are immutable, so checkpoints and messages share them.
package incarnation

import (
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// maxChainLength is the number of leader changes that a replica can miss and still prove its history.
	maxChainLength = 1024
	// maxInheritedCount bounds the inherited commits that are newer than the oldest retained list of them.
	maxInheritedCount = 4096
)

// Chain lists consecutive incarnations, oldest first.
type Chain []*wire.Incarnation

// countBelow returns the number of incarnations that start below timestamp.
func (chain Chain) countBelow(timestamp kv.Timestamp) int {
	return sort.Search(len(chain), func(index int) bool { return kv.Timestamp(chain[index].Start) >= timestamp })
}

// find returns the incarnation that covers timestamp, or nil if it is unknown.
func (chain Chain) find(timestamp kv.Timestamp) *wire.Incarnation {
	if count := chain.countBelow(timestamp); count > 0 {
		return chain[count-1]
	}
	return nil
}

// IsSkippedByRecovery reports whether `node recover` has given up the commits from some point up to timestamp.
// The first epoch after a recovery is above all of them, so the incarnation that it began covers them.
func (chain Chain) IsSkippedByRecovery(timestamp kv.Timestamp) bool {
	covering := chain.find(timestamp)
	return covering != nil && slices.ContainsFunc(chain, func(element *wire.Incarnation) bool {
		return element.FollowsRecovery && element.Start == covering.Start
	})
}

// FindRestorePoint returns how far the shard had every commit when its leaders began to await
// the check of restored disks. isAwaited is false unless the newest one still does.
func (chain Chain) FindRestorePoint() (completeUpTo kv.Timestamp, isAwaited bool) {
	for _, element := range slices.Backward(chain) {
		if !element.AwaitsRestoreCheck {
			break
		}
		completeUpTo, isAwaited = kv.Timestamp(max(element.Start, element.CheckpointTimestamp)), true
	}
	return completeUpTo, isAwaited
}

// Truncate returns the incarnations that cover the timestamps up to end.
func (chain Chain) Truncate(end kv.Timestamp) Chain { return chain[:chain.countBelow(end)] }

// Describe returns the proof for the timestamps from first to end. It names only the inherited commits among commitHashes.
func (chain Chain) Describe(first, end kv.Timestamp, commitHashes ...uint64) *wire.History {
	covering := slices.Clone(chain[max(chain.countBelow(min(first, end))-1, 0):chain.countBelow(end)])
	for index, element := range covering {
		var named []uint64
		for _, hash := range commitHashes {
			if _, isInherited := slices.BinarySearch(element.InheritedCommits, hash); isInherited {
				named = append(named, hash)
			}
		}
		slices.Sort(named)
		covering[index] = replaceInherited(element, named)
		if awaitsFirstClose(element) {
			// The recipient gets later commits without the close record that precedes them.
			covering[index] = covering[index].CloneVT()
			covering[index].FirstClose = nil
		}
	}
	return &wire.History{Incarnations: covering, End: uint64(end)}
}

// ListIDsFrom returns the IDs of the incarnations that start at or above first, and false if some may have been dropped.
func (chain Chain) ListIDsFrom(first kv.Timestamp) (ids []uint64, isComplete bool) {
	for _, element := range chain[chain.countBelow(first):] {
		ids = append(ids, element.Id)
	}
	return ids, len(ids) < maxChainLength
}

// Append returns the chain with next as its newest incarnation.
func (chain Chain) Append(next *wire.Incarnation) Chain {
	result := slices.Concat(chain[max(len(chain)+1-maxChainLength, 0):], Chain{next})
	inheritedCount := 0
	for index, element := range slices.Backward(result) {
		if inheritedCount > maxInheritedCount {
			result[index] = replaceInherited(element, nil)
		}
		inheritedCount += len(element.InheritedCommits)
	}
	return result
}

// Extend returns the chain of a replica at timestamp end that receives the later commits
// of source. A source that does not cover all of them leaves the earlier ones unknown.
func (chain Chain) Extend(end kv.Timestamp, source *wire.History) Chain {
	received := Chain(source.GetIncarnations())
	firstNew := received.countBelow(end)
	if len(chain) == 0 || received.find(end+1) == nil {
		chain, firstNew = nil, max(firstNew-1, 0)
	} else if firstNew > 0 {
		chain = chain.addInherited(received[firstNew-1])
	}
	for _, element := range received[firstNew:] {
		chain = chain.Append(element.CloneVT())
	}
	return chain
}

// addInherited returns the chain with the inherited commits of received, if that is its newest incarnation.
func (chain Chain) addInherited(received *wire.Incarnation) Chain {
	older, newest := chain[:len(chain)-1], chain[len(chain)-1]
	if newest.Id != received.Id || len(received.InheritedCommits) == 0 {
		return chain
	}
	return older.Append(replaceInherited(newest, Chain{newest, received}.listInherited()))
}

// listInherited returns the ascending hashes of the commits that any incarnation has inherited.
func (chain Chain) listInherited() (hashes []uint64) {
	for _, element := range chain {
		hashes = append(hashes, element.InheritedCommits...)
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// RemoveInherited returns the chain without an inherited transaction that has aborted.
func (chain Chain) RemoveInherited(aborted kv.Commit) Chain {
	// A transaction that was undecided until now is inherited by the newest incarnation, or by none.
	if len(chain) == 0 || !ContainsCommit(chain[len(chain)-1].InheritedCommits, aborted) {
		return chain
	}
	result := slices.Clone(chain)
	for index, element := range chain {
		if offset, isFound := slices.BinarySearch(element.InheritedCommits, HashCommit(aborted)); isFound {
			result[index] = replaceInherited(element, slices.Concat(element.InheritedCommits[:offset], element.InheritedCommits[offset+1:]))
		}
	}
	return result
}

func awaitsFirstClose(element *wire.Incarnation) bool {
	return element.FirstClose != nil && *element.FirstClose == 0
}

// RecordClose returns the chain after a close record of timestamp.
func (chain Chain) RecordClose(timestamp kv.Timestamp) Chain {
	closedCount := len(chain)
	for closedCount > 0 && awaitsFirstClose(chain[closedCount-1]) {
		closedCount--
	}
	result := slices.Clip(chain[:closedCount])
	for _, element := range chain[closedCount:] {
		closed := element.CloneVT()
		*closed.FirstClose = uint64(timestamp)
		result = append(result, closed)
	}
	return result
}

// findInheritedEnd returns a timestamp up to which no incarnation of chain has voted, or zero if chain is empty.
// The commits between the start of chain and that timestamp were therefore in the log of its first leader.
func (chain Chain) findInheritedEnd() uint64 {
	// A recovered shard fetches commits that were not in its log.
	if len(chain) == 0 || slices.ContainsFunc(chain, (*wire.Incarnation).GetFollowsRecovery) {
		return 0
	}
	end := uint64(kv.MaxTimestamp)
	for _, element := range chain {
		end = min(end, max(element.InheritedUpTo, element.GetFirstClose()))
	}
	return end
}

// replaceInherited returns element with hashes, a subset or a superset of its inherited commits.
func replaceInherited(element *wire.Incarnation, hashes []uint64) *wire.Incarnation {
	if len(hashes) == len(element.InheritedCommits) {
		return element
	}
	return &wire.Incarnation{
		Id: element.Id, Start: element.Start, Site: element.Site, InheritedUpTo: element.InheritedUpTo, CheckpointTimestamp: element.CheckpointTimestamp,
		IsAlwaysRecorded: element.IsAlwaysRecorded, FollowsRecovery: element.FollowsRecovery, InheritedCommits: hashes,
		LeaderNode: element.LeaderNode, LastVote: element.LastVote, AwaitsRestoreCheck: element.AwaitsRestoreCheck,
		HasDigest: element.HasDigest, UnknownUpTo: element.UnknownUpTo, DigestStart: element.DigestStart, FirstClose: element.FirstClose,
	}
}

// HashCommit identifies a transaction. The result is stored, so it is part of the disk format.
func HashCommit(commit kv.Commit) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return (commit.ID.High*oddMultiplier+commit.ID.Low)*oddMultiplier + uint64(commit.Fingerprint)
}

// ContainsCommit reports whether the ascending hashes include that of commit.
func ContainsCommit(hashes []uint64, commit kv.Commit) bool {
	_, isFound := slices.BinarySearch(hashes, HashCommit(commit))
	return isFound
}
