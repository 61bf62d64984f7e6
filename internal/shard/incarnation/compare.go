package incarnation

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Relation says whether two histories have the same commits up to the end of the shorter one.
type Relation int

const (
	// Unknown means that a history does not reach back far enough.
	Unknown Relation = iota
	// Prefix means that one history is a prefix of the other.
	Prefix
	// Diverged means that different incarnations resolved the end of the shorter history.
	Diverged
)

// IsPrefix reports whether target may continue from source without a comparison of rows.
func IsPrefix(target, source *wire.History) bool { return Compare(target, source) == Prefix }

// Compare returns the relation of the history of target, which receives commits or rows, to that of their source.
// Either may be nil.
func Compare(target, source *wire.History) Relation {
	if target == nil || source == nil {
		return Unknown
	}
	end := kv.Timestamp(min(target.End, source.End))
	own, other := Chain(target.Incarnations).find(end), Chain(source.Incarnations).find(end)
	switch {
	case end == 0, own != nil && own.Id == other.GetId():
		return Prefix
	case own != nil && other != nil, len(target.Incarnations) == 0 && other.GetIsAlwaysRecorded():
		return Diverged
	default:
		return Unknown
	}
}

// branch is the part of a history after the newest incarnation that another history has too.
type branch struct {
	// start is where the common incarnation ends in this history.
	start kv.Timestamp
	// first is the incarnation that begins there, or nil.
	first *wire.Incarnation
	// length is the number of incarnations from first to the newest.
	length int
}

func getBranchAfter(history *wire.History, index int) branch {
	if next := index + 1; next < len(history.Incarnations) {
		return branch{kv.Timestamp(min(history.Incarnations[next].Start, history.End)), history.Incarnations[next], len(history.Incarnations) - next}
	}
	return branch{start: kv.Timestamp(history.End)}
}

// findBranches returns zero values if the histories have no incarnation in common.
func findBranches(target, source *wire.History) (targetBranch, sourceBranch branch) {
	sourceIndexes := make(map[uint64]int, len(source.GetIncarnations()))
	for index, element := range source.GetIncarnations() {
		sourceIndexes[element.Id] = index
	}
	for index, element := range slices.Backward(target.GetIncarnations()) {
		if sourceIndex, isCommon := sourceIndexes[element.Id]; isCommon {
			return getBranchAfter(target, index), getBranchAfter(source, sourceIndex)
		}
	}
	return branch{}, branch{}
}

// FindCommonTimestamp returns the timestamp up to which the histories provably have the same commits.
func FindCommonTimestamp(target, source *wire.History) kv.Timestamp {
	targetBranch, sourceBranch := findBranches(target, source)
	return min(targetBranch.start, sourceBranch.start)
}

// PlanRollback returns the record that makes the standby's history a prefix of the primary's, without its timeline.
//
// A transaction can be in both branches only if it was on the restored disks. The restored
// branch has then inherited it, in its log or its checkpoint, or the common incarnation has resolved it there.
func PlanRollback(standbySite string, standby, primary *wire.History) *wire.Rollback {
	standbyBranch, primaryBranch := findBranches(standby, primary)
	restored, original := chooseRestoredBranch(standbySite, standbyBranch, primaryBranch)
	common := min(standbyBranch.start, primaryBranch.start)
	rollback := &wire.Rollback{CommonTimestamp: uint64(common), SharedCommits: restored.first.GetInheritedCommits()}
	if firstClose := restored.first.GetFirstClose(); firstClose != 0 {
		rollback.MaxSharedTimestamp = max(firstClose, restored.first.InheritedUpTo)
	}
	if restored.start > common {
		// The disks had log entries that the other branch has dropped. Only what it has inherited is certainly in both.
		rollback.SharedUpTo, rollback.UnknownUpTo = min(original.first.GetInheritedUpTo(), uint64(restored.start)), uint64(restored.start)
		// An inherited prepare can commit above InheritedUpTo.
		if rollback.InheritedCommits = original.first.GetInheritedCommits(); original == primaryBranch {
			rollback.InheritedCommits = Chain(primary.Incarnations).listInherited()
		}
	} else if checkpoint := restored.first.GetCheckpointTimestamp(); checkpoint > uint64(common) {
		// A row diff has copied these commits from the other branch, without the log that follows it.
		rollback.SharedUpTo = checkpoint
	}
	if restored == standbyBranch && restored.start == common {
		// Rows have a version and no transaction ID, so an export of rows cannot use SharedCommits.
		own := Chain(standby.Incarnations[len(standby.Incarnations)-restored.length:])
		rollback.SharedUpTo = max(rollback.SharedUpTo, own.findInheritedEnd())
	}
	if rollback.CommonTimestamp == 0 {
		rollback.UnknownUpTo = findUnknownEnd(standby, primary)
	}
	rollback.UnknownUpTo = max(rollback.UnknownUpTo, restored.first.GetUnknownUpTo(), original.first.GetUnknownUpTo())
	return rollback
}

// chooseRestoredBranch returns the branch of the site that has lost the other one, and then that other one.
func chooseRestoredBranch(standbySite string, standby, primary branch) (restored, original branch) {
	switch {
	case primary.first != nil && primary.first.Site == standbySite:
		return standby, primary
	case standby.first != nil && standby.first.Site != standbySite:
		return primary, standby
	case standby.start < primary.start:
		return standby, primary
	default:
		return primary, standby
	}
}

// findUnknownEnd returns the timestamp above which histories without a common one provably differ.
func findUnknownEnd(standby, primary *wire.History) uint64 {
	for _, element := range primary.Incarnations {
		if len(standby.Incarnations) > 0 {
			return max(element.Start, standby.Incarnations[0].Start)
		}
		if element.IsAlwaysRecorded {
			return element.Start
		}
	}
	return standby.End
}
