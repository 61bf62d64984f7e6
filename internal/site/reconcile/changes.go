package reconcile

import (
	"context"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

const (
	// rowsPerKey counts the rows that make up a keyState: the tombstone, the receipt and the key itself.
	rowsPerKey = 3
	// rowsPerRead bounds one Get request.
	rowsPerRead = 333 * rowsPerKey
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

// keyState is the current state of a key that an entry writes.
type keyState struct {
	row, tombstone rowSummary
	// receipt tells the writes of earlier entries from those of clients. Each apply to an
	// unchanged key also gives the receipt the key's version and integer. The integer exposes
	// a client's write that raced with an Add, which has no condition on its key.
	receipt rowSummary
	fork    uint64
	// hasTombstones means that every deletion since the fork raises the tombstone's version.
	hasTombstones bool
}

func (state keyState) getChange() keyChange {
	lastWrite := rowSummary{max(state.row.version, state.tombstone.version), state.row.integer}
	switch isPresent, isChanged := state.row.version != 0, lastWrite.version > state.fork && lastWrite != state.receipt; {
	case isChanged && isPresent:
		return keyWritten
	case isChanged:
		return keyDeleted
	case !isPresent && !state.hasTombstones:
		return keyPossiblyDeleted
	default:
		return keyUnchanged
	}
}

// readKeyStates returns one state per mutation of entries, in order.
func (log Log) readKeyStates(ctx context.Context, entries ...*pb.LostTransaction) ([]keyState, error) {
	var keys [][]byte
	for _, entry := range entries {
		for _, mutation := range entry.Mutations {
			keys = append(keys, kv.AppendTombstoneKey(nil, mutation.Key), kv.AppendReceiptKey(nil, mutation.Key, kv.Timestamp(entry.ForkTimestamp)), mutation.Key)
		}
	}
	// The order matters. A condition on a tombstone then covers every deletion after the
	// read of its key, and a timeline that still records has had no tombstone swept.
	rows, err := log.readRows(ctx, keys)
	if err != nil {
		return nil, err
	}
	timelines, err := log.GetTimelines(ctx)
	if err != nil {
		return nil, err
	}
	states := make([]keyState, 0, len(keys)/rowsPerKey)
	for _, entry := range entries {
		hasTombstones := failover.HasTombstonesSince(timelines, kv.Timestamp(entry.ForkTimestamp))
		for range entry.Mutations {
			states = append(states, keyState{tombstone: rows[0], receipt: rows[1], row: rows[2], fork: entry.ForkTimestamp, hasTombstones: hasTombstones})
			rows = rows[rowsPerKey:]
		}
	}
	return states, nil
}

// readRows returns the latest state of each key.
func (log Log) readRows(ctx context.Context, keys [][]byte) ([]rowSummary, error) {
	rows := make([]rowSummary, 0, len(keys))
	for len(rows) < len(keys) {
		rest := keys[len(rows):]
		response, err := log.Call(ctx, &pb.Request{Get: &pb.GetRequest{Keys: rest[:min(len(rest), rowsPerRead)]}})
		if err != nil {
			return nil, err
		}
		for _, value := range response.Get.Values {
			rows = append(rows, rowSummary{value.Version, parseIntegerOrZero(value.Value)})
		}
	}
	return rows, nil
}

func parseIntegerOrZero(value []byte) int64 {
	if integer, isInteger := kv.ParseInteger(value); isInteger {
		return integer
	}
	return 0
}

func (log Log) findChangedKeys(ctx context.Context, entries []*pb.LostTransaction) error {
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
