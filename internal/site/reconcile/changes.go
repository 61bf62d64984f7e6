package reconcile

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

const (
	// rowsPerKey counts the rows that make up a keyState: the tombstone, the two receipts and the key itself.
	rowsPerKey = 4
	// rowsPerRead bounds one Get request.
	rowsPerRead = 250 * rowsPerKey
)

// keyChange is what clients have done to a key since an entry's fork.
type keyChange uint8

const (
	keyUnchanged keyChange = iota
	keyWritten
	keyDeleted
	// keyPossiblyDeleted means that the key is absent, and the tombstones do not reach back to the fork.
	keyPossiblyDeleted
)

// rowSummary is zero for an absent row.
type rowSummary struct {
	version uint64
	// integer is the value as Add sees it, or zero if it is not an integer.
	integer int64
}

func summarizeRow(value *pb.Value) rowSummary {
	return rowSummary{value.Version, parseIntegerOrZero(value.Value)}
}

// keyState is the current state of a key that an entry writes.
type keyState struct {
	row, tombstone rowSummary
	// exists and addend, the result of parseAddend, describe the row. In a dry run they include the earlier entries' writes.
	exists bool
	addend *int64
	// rangeTombstoneVersion is that of the last range delete or delete job that has covered the key, as read at
	// rangeReadTimestamp or later. Both are zero if the row is present.
	rangeTombstoneVersion, rangeReadTimestamp uint64
	// isInLostRange means that the key is absent, and that a later entry has deleted a range with it.
	isInLostRange bool
	// receipt tells the writes of entries from those of clients, because each apply gives it the key's version.
	receipt storedReceipt
	// forkReceipt is the receipt of deployment version 2 for the entry's fork. It has
	// the key's version and integer while only entries have written the key since that fork.
	forkReceipt rowSummary
	// fork is the entry's, and highestFork is at or above that of every entry.
	fork, highestFork uint64
	// hasTombstones means that every deletion since the fork raises the tombstone's version.
	hasTombstones bool
	// hasReadMarks means that every read since the fork has left a mark, and every deleted range a tombstone.
	hasReadMarks bool
	// tombstoneStart is the lowest fork since which that holds, or zero if there is none.
	tombstoneStart uint64
}

// getClientVersion returns an upper bound of the version at which a client has last written or deleted the key.
func (state keyState) getClientVersion() uint64 {
	return max(state.getDirectClientVersion(), state.rangeTombstoneVersion)
}

// getDirectClientVersion omits the deletions of ranges in which the key was absent.
func (state keyState) getDirectClientVersion() uint64 {
	recorded := state.receipt.ClientVersion
	if state.receipt.ClientVersionUnknown {
		recorded = state.receipt.getApplyVersion()
	}
	switch lastWrite := (rowSummary{max(state.row.version, state.tombstone.version), state.row.integer}); {
	case lastWrite.version <= state.receipt.getApplyVersion():
		return recorded
	case lastWrite == state.forkReceipt:
		return max(recorded, state.fork)
	default:
		return lastWrite.version
	}
}

// getRecordableVersion returns the client version for the next receipt, and false if there is no bound below that receipt's version.
func (state keyState) getRecordableVersion() (uint64, bool) {
	if state.row.version == 0 && !state.hasTombstones {
		// A deletion without a tombstone precedes the recording.
		return max(state.getClientVersion(), state.tombstoneStart), state.tombstoneStart != 0
	}
	return state.getClientVersion(), true
}

func (state keyState) getChange() keyChange {
	switch isPresent, isChanged := state.row.version != 0, state.getClientVersion() > state.fork; {
	case isChanged && isPresent:
		return keyWritten
	case isChanged || state.isInLostRange:
		return keyDeleted
	case !isPresent && !state.hasTombstones:
		return keyPossiblyDeleted
	default:
		return keyUnchanged
	}
}

// readKeyStates returns one state per mutation of entries, in order.
func (log Log) readKeyStates(ctx context.Context, entries ...*pb.LostTransaction) ([]keyState, error) {
	var keys, writtenKeys [][]byte
	for _, entry := range entries {
		for _, mutation := range entry.Mutations {
			key, fork := mutation.Key, kv.Timestamp(entry.ForkTimestamp)
			keys = append(keys, kv.AppendTombstoneKey(nil, key), kv.AppendReceiptKey(nil, key), kv.AppendForkReceiptKey(nil, key, fork), key)
			writtenKeys = append(writtenKeys, key)
		}
	}
	// The order matters. A condition on a tombstone then covers every deletion after the
	// read of its key, and a timeline that still records has had no tombstone swept.
	states := make([]keyState, len(writtenKeys))
	if len(states) == 0 {
		return nil, nil
	}
	err := log.readRows(ctx, nil, keys, func(index int, value *pb.Value) error {
		state, summary := &states[index/rowsPerKey], summarizeRow(value)
		switch index % rowsPerKey {
		case 0:
			state.tombstone = summary
		case 1:
			return state.receipt.decode(keys[index], value)
		case 2:
			state.forkReceipt = summary
		default:
			state.row, state.exists, state.addend = summary, value.Version != 0, parseAddend(value.Value, value.Version != 0)
		}
		return nil
	})
	if err == nil {
		err = log.readRangeTombstones(ctx, writtenKeys, states)
	}
	if err == nil {
		err = log.readTombstoneCoverage(ctx, entries, states)
	}
	return states, err
}

// readTombstoneCoverage sets the fields of states that depend on the timelines. states has one element per mutation of entries.
func (log Log) readTombstoneCoverage(ctx context.Context, entries []*pb.LostTransaction, states []keyState) error {
	var recordingEnd kv.Timestamp
	err := log.readRows(ctx, nil, [][]byte{[]byte(kv.RecordingEndKey)}, func(_ int, value *pb.Value) error {
		recordingEnd = kv.Timestamp(value.Version)
		return nil
	})
	if err != nil {
		return err
	}
	timelines, err := log.GetTimelines(ctx)
	if err != nil {
		return err
	}
	timelines = wire.IncludeInheritedTimelines(timelines)
	var highestFork, tombstoneStart uint64
	for _, timeline := range timelines {
		highestFork = max(highestFork, timeline.ForkTimestamp)
	}
	recording := failover.ListRecordingTimelines(timelines, recordingEnd)
	for _, timeline := range recording {
		tombstoneStart = min(cmp.Or(tombstoneStart, timeline.ForkTimestamp), timeline.ForkTimestamp)
	}
	for _, entry := range entries {
		hasTombstones := slices.ContainsFunc(recording, func(timeline *wire.Timeline) bool { return timeline.ForkTimestamp == entry.ForkTimestamp })
		hasReadMarks := slices.ContainsFunc(recording, func(timeline *wire.Timeline) bool { return marksReadsAfter(timeline, entry) })
		for index, mutation := range entry.Mutations {
			state := &states[index]
			state.isInLostRange = state.row.version == 0 && log.lostRanges.coversKey(entry, mutation.Key, log.ShardCount)
			state.fork, state.highestFork, state.tombstoneStart = entry.ForkTimestamp, max(highestFork, entry.ForkTimestamp), tombstoneStart
			state.hasTombstones, state.hasReadMarks = hasTombstones, hasReadMarks
		}
		states = states[len(entry.Mutations):]
	}
	return nil
}

// readRows passes the value of each key at point, or the latest if that is nil, to visit, in order.
func (log Log) readRows(ctx context.Context, point *pb.ReadPoint, keys [][]byte, visit func(index int, value *pb.Value) error) error {
	for index := 0; index < len(keys); {
		response, err := log.callOnTimeline(ctx, &pb.Request{Get: &pb.GetRequest{Keys: keys[index:min(len(keys), index+rowsPerRead)], ReadPoint: point.CloneVT()}})
		if err != nil {
			return err
		}
		for _, value := range response.Get.Values {
			if err := visit(index, value); err != nil {
				return err
			}
			index++
		}
	}
	return nil
}

func parseIntegerOrZero(value []byte) int64 {
	if integer, isInteger := kv.ParseInteger(value); isInteger {
		return integer
	}
	return 0
}

func (log Log) findChangedKeys(ctx context.Context, entries []*pb.LostTransaction) error {
	log, err := log.withLostRangeDeletes(ctx, entries)
	if err != nil {
		return err
	}
	states, err := log.readKeyStates(ctx, entries...)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		for index, mutation := range entry.Mutations {
			// A settled entry outlives the tombstones, and cannot recreate a key.
			if change := states[index].getChange(); change != keyUnchanged && (change != keyPossiblyDeleted || entry.State == pb.LostTransaction_PENDING) {
				entry.ChangedKeys = append(entry.ChangedKeys, mutation.Key)
			}
		}
		states = states[len(entry.Mutations):]
	}
	return nil
}
