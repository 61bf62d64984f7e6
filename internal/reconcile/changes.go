package reconcile

import (
	"context"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/failover"
	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// keysPerRead bounds one Get request.
const keysPerRead = 1000

// keyChange is what has happened to a key since an entry's fork.
type keyChange uint8

const (
	keyUnchanged keyChange = iota
	keyWritten
	keyDeleted
	// keyPossiblyDeleted means that the key is absent, and the tombstones do not reach back to the fork.
	keyPossiblyDeleted
)

// keyState is the current state of a key that an entry writes. The version of an absent row is zero.
type keyState struct {
	version, tombstoneVersion uint64
	// hasTombstones means that every deletion since the entry's fork raises tombstoneVersion.
	hasTombstones bool
}

func (state keyState) getChange(fork uint64) keyChange {
	switch {
	case state.version > fork:
		return keyWritten
	case state.tombstoneVersion > fork:
		return keyDeleted
	case state.version == 0 && !state.hasTombstones:
		return keyPossiblyDeleted
	default:
		return keyUnchanged
	}
}

// readKeyStates returns one state per mutation of entries, in order.
func (log Log) readKeyStates(ctx context.Context, entries ...*pb.LostTransaction) ([]keyState, error) {
	var keys, tombstoneKeys [][]byte
	for _, entry := range entries {
		for _, mutation := range entry.Mutations {
			keys, tombstoneKeys = append(keys, mutation.Key), append(tombstoneKeys, kv.AppendTombstoneKey(nil, mutation.Key))
		}
	}
	// The order matters. A condition on a tombstone then covers every deletion after the
	// read of its key, and a timeline that still records has had no tombstone swept.
	versions, err := log.readVersions(ctx, slices.Concat(tombstoneKeys, keys))
	if err != nil {
		return nil, err
	}
	timelines, err := log.GetTimelines(ctx)
	if err != nil {
		return nil, err
	}
	states := make([]keyState, 0, len(keys))
	for _, entry := range entries {
		hasTombstones := failover.HasTombstonesSince(timelines, kv.Timestamp(entry.ForkTimestamp))
		for range entry.Mutations {
			index := len(states)
			states = append(states, keyState{version: versions[len(keys)+index], tombstoneVersion: versions[index], hasTombstones: hasTombstones})
		}
	}
	return states, nil
}

// readVersions returns the latest version of each key, or zero if it is absent.
func (log Log) readVersions(ctx context.Context, keys [][]byte) ([]uint64, error) {
	versions := make([]uint64, 0, len(keys))
	for len(versions) < len(keys) {
		rest := keys[len(versions):]
		response, err := log.Call(ctx, &pb.Request{Get: &pb.GetRequest{Keys: rest[:min(len(rest), keysPerRead)]}})
		if err != nil {
			return nil, err
		}
		for _, value := range response.Get.Values {
			versions = append(versions, value.Version)
		}
	}
	return versions, nil
}

func (log Log) findChangedKeys(ctx context.Context, entries []*pb.LostTransaction) error {
	states, err := log.readKeyStates(ctx, entries...)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		for index, mutation := range entry.Mutations {
			// A settled entry outlives the tombstones, and cannot recreate a key.
			if change := states[index].getChange(entry.ForkTimestamp); change != keyUnchanged && (change != keyPossiblyDeleted || entry.State == pb.LostTransaction_PENDING) {
				entry.ChangedKeys = append(entry.ChangedKeys, mutation.Key)
			}
		}
		states = states[len(entry.Mutations):]
	}
	return nil
}

// requireUnchangedKeys returns the conditions that keep entry from undoing a
// write or a deletion made since the fork.
func (log Log) requireUnchangedKeys(ctx context.Context, entry *pb.LostTransaction) ([]*pb.Condition, error) {
	states, err := log.readKeyStates(ctx, entry)
	if err != nil {
		return nil, err
	}
	var conditions []*pb.Condition
	for index, mutation := range entry.Mutations {
		state, key := states[index], mutation.Key
		isAdd, isPresent := mutation.Kind == pb.Mutation_ADD, state.version != 0
		switch change := state.getChange(entry.ForkTimestamp); {
		case isPresent && isAdd, !isPresent && mutation.Kind == pb.Mutation_DELETE:
			// These undo nothing.
		case change == keyWritten:
			return nil, fmt.Errorf("key %q has changed since the fork; pass --overwrite to replace its value", key)
		case change == keyDeleted:
			return nil, fmt.Errorf("key %q has been deleted since the fork; pass --overwrite to create it again", key)
		case change == keyPossiblyDeleted:
			return nil, fmt.Errorf("key %q is absent, and the record of deletions does not reach back to the fork; pass --overwrite to create it", key)
		}
		if !isAdd {
			conditions = append(conditions, newVersionCondition(key, state.version))
		}
		switch {
		case isAdd && !state.hasTombstones:
			conditions = append(conditions, &pb.Condition{Kind: pb.Condition_PRESENT, Key: key})
		case isAdd || !isPresent && mutation.Kind == pb.Mutation_PUT:
			conditions = append(conditions, newVersionCondition(kv.AppendTombstoneKey(nil, key), state.tombstoneVersion))
		}
	}
	return conditions, nil
}

func newVersionCondition(key []byte, version uint64) *pb.Condition {
	return &pb.Condition{Kind: pb.Condition_VERSION_EQUALS, Key: key, Version: version}
}
