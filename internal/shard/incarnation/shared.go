package incarnation

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// FindSharedCommits compares the history of a diverged replica with the one that its shard has kept. It returns
// their common timestamp, and a predicate for the diverged replica's commits that the kept history has too.
func FindSharedCommits(diverged, kept *wire.History) (common kv.Timestamp, isShared func(kv.Commit) bool) {
	divergedBranch, keptBranch := findBranches(diverged, kept)
	common = min(divergedBranch.start, keptBranch.start)
	inherited := Chain(kept.Incarnations).listInherited()
	return common, func(commit kv.Commit) bool {
		isFromCommonLeader := divergedBranch.first == nil || ContainsCommit(divergedBranch.first.InheritedCommits, commit)
		// That leader's votes ascend in its log, and the vote of a commit on one shard is its decision. A refill drops the lists of inherited commits.
		isInKeptLog := commit.Timestamp <= keptBranch.start || commit.Participants.Len() <= 1 && uint64(commit.Timestamp) <= keptBranch.first.GetInheritedUpTo()
		return commit.Timestamp <= common || isFromCommonLeader && isInKeptLog || ContainsCommit(inherited, commit)
	}
}

// MayShareUnknownCommits reports whether histories without a common incarnation may have dropped one.
func MayShareUnknownCommits(left, right *wire.History) bool {
	isTrimmed := func(history *wire.History) bool {
		return len(history.Incarnations) == 0 || history.Incarnations[0].Start != 0
	}
	return FindCommonTimestamp(left, right) == 0 && (isTrimmed(left) || isTrimmed(right))
}

// DescribeBranch returns history from the incarnation that covers common.
func DescribeBranch(history *wire.History, common kv.Timestamp) *wire.History {
	chain := Chain(history.Incarnations)
	return &wire.History{Incarnations: chain[max(chain.countBelow(common)-1, 0):], End: history.End}
}

// GetLastID returns the ID of the newest incarnation in history, or zero.
func GetLastID(history *wire.History) uint64 {
	if chain := history.GetIncarnations(); len(chain) > 0 {
		return chain[len(chain)-1].Id
	}
	return 0
}

// HasLastIncarnation reports whether history includes the newest incarnation of other.
func HasLastIncarnation(history, other *wire.History) bool {
	return slices.ContainsFunc(history.GetIncarnations(), func(element *wire.Incarnation) bool { return element.Id == GetLastID(other) })
}
