package reconcile

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Blockers keeps the commit order of each key during a pass over the log. It remembers the writes
// of the entries that stay pending, by which later entries must not pass. The zero value is not usable: use Blockers{}.
type Blockers map[blockedWrite]string

// blockedWrite holds a hash, so that memory does not depend on the length of the keys.
type blockedWrite struct {
	keyHash uint64
	isAdd   bool
}

// Add records that entry stays pending.
func (b Blockers) Add(entry *pb.LostTransaction) {
	for _, mutation := range entry.Mutations {
		if write := (blockedWrite{xxhash.Sum64(mutation.Key), mutation.Kind == pb.Mutation_ADD}); b[write] == "" {
			b[write] = entry.Id
		}
	}
}

// Check returns an error if entry writes a key that an added entry writes, unless both writes are Adds.
func (b Blockers) Check(entry *pb.LostTransaction) error {
	for _, mutation := range entry.Mutations {
		keyHash := xxhash.Sum64(mutation.Key)
		id := b[blockedWrite{keyHash, false}]
		if id == "" && mutation.Kind != pb.Mutation_ADD {
			id = b[blockedWrite{keyHash, true}]
		}
		if id != "" {
			return fmt.Errorf("the earlier entry %s also writes key %q and is pending; apply or dismiss it first", id, mutation.Key)
		}
	}
	return nil
}
