package reconcile

import (
	"context"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A failover that loses a repeat loses its read marks too, and an entry does not have the keys that it only read.
// So the apply of such an entry marks each lost history that its transaction can have repeated, as a whole.

// lostHistory names the entries that share a history mark.
type lostHistory struct {
	fork uint64
	// isOnlyFromStandby separates the commits that a primary has lost unnoticed, and whose repeats it can have made before the fork.
	isOnlyFromStandby bool
}

func (history lostHistory) getMark() kv.ReadMark {
	return kv.NewHistoryReadMark(kv.Timestamp(history.fork), history.isOnlyFromStandby)
}

func getHistoryMark(entry *pb.LostTransaction) kv.ReadMark {
	return lostHistory{entry.ForkTimestamp, entry.OnlyFromStandby}.getMark()
}

// listRepeatableHistories returns the histories with read marks whose transactions entry can have found lost.
func listRepeatableHistories(entry *pb.LostTransaction, timelines []*wire.Timeline) (histories []lostHistory) {
	var forks []uint64
	for _, timeline := range wire.IncludeInheritedTimelines(timelines) {
		// A primary that has lost history can have issued its timestamps twice.
		mayPrecedeEntry := timeline.ForkTimestamp < entry.CommitTimestamp || entry.FollowsLostHistory
		if timeline.Tombstones != wire.Timeline_RECORDING || !timeline.HasRangeTombstones || !mayPrecedeEntry {
			continue
		}
		if forks = append(forks, timeline.ForkTimestamp); timeline.FollowsLostHistory {
			// See markSecondHistory.
			forks = append(forks, timeline.ForkTimestamp-1)
		}
	}
	// The transaction has seen the earlier commits of its own fork. Another failover can have the same fork, and then stays.
	if index := slices.Index(forks, entry.ForkTimestamp); index >= 0 {
		if forks = slices.Delete(forks, index, index+1); !entry.OnlyFromStandby && !slices.Contains(forks, entry.ForkTimestamp) {
			histories = append(histories, lostHistory{entry.ForkTimestamp, true})
		}
	}
	slices.Sort(forks)
	for _, fork := range slices.Compact(forks) {
		histories = append(histories, lostHistory{fork, false}, lostHistory{fork, true})
	}
	return histories
}

// addHistoryMarks adds to commit, which applies entry, the marks that stand for the transaction's reads of other keys.
func (log Log) addHistoryMarks(ctx context.Context, commit *pb.CommitRequest, entry *pb.LostTransaction) error {
	if !mayBeConditional(entry) || entry.ReadsOnlyWrittenKeys || len(entry.Mutations) == 0 {
		return nil
	}
	timelines, err := log.GetTimelines(ctx)
	if err != nil {
		return err
	}
	for _, history := range listRepeatableHistories(entry, timelines) {
		mark := history.getMark()
		commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_ADD, Key: mark[:], Amount: 1})
	}
	return nil
}
