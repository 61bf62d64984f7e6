package reconcile

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Blockers remembers, during a pass over the log in commit order, the entries that keep later ones
// on their keys from being applied. It holds hashes, so its memory does not depend on the length of the keys.
type Blockers struct {
	// replacements and adds name the first pending entry that puts or deletes a key, and the first that adds to it.
	replacements, adds map[uint64]*entryID
	// settled is nil unless the pass applies only unaffected entries.
	settled *settledWrites
}

// NewBlockers returns the empty Blockers of a pass that applies entries as request does.
func NewBlockers(request *pb.SettleLostTransactionsRequest) *Blockers {
	b := &Blockers{replacements: map[uint64]*entryID{}, adds: map[uint64]*entryID{}}
	if requiresUnaffected(request) {
		b.settled = &settledWrites{request: request}
	}
	return b
}

// Add records that entry has state after the pass.
func (b *Blockers) Add(entry *pb.LostTransaction, state pb.LostTransaction_State) {
	if state != pb.LostTransaction_PENDING {
		if b.settled != nil {
			b.settled.addEntry(entry, state)
		}
		return
	}
	id, _ := parseEntryID(entry.Id) // The log has formatted it.
	for _, mutation := range entry.Mutations {
		writers := b.replacements
		if isAdd(mutation) {
			writers = b.adds
		}
		if keyHash := xxhash.Sum64(mutation.Key); writers[keyHash] == nil {
			writers[keyHash] = &id
		}
	}
}

// Check returns an error if an added entry blocks entry. Adds commute, so a reviewed one may overtake another.
func (b *Blockers) Check(entry *pb.LostTransaction) error {
	for _, mutation := range entry.Mutations {
		keyHash := xxhash.Sum64(mutation.Key)
		id := b.replacements[keyHash]
		if mayOvertakeAdd := isAdd(mutation) && b.settled == nil; id == nil && !mayOvertakeAdd {
			id = b.adds[keyHash]
		}
		if id != nil {
			return fmt.Errorf("the earlier entry %v also writes key %q and is pending; apply or dismiss it first", *id, mutation.Key)
		}
	}
	if b.settled == nil {
		return nil
	}
	return b.settled.checkEntry(entry)
}

func isAdd(mutation *pb.Mutation) bool { return mutation.Kind == pb.Mutation_ADD }
