package reconcile

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestClientsCannotStarveApplyOfManyKeys(t *testing.T) {
	const keyCount = 4 * maxPlanAttempts
	for operation, overwrite := range map[string]bool{"add": false, "put": true} {
		s := newMemorySite(t)
		commit := newWrite(110, "put unrelated 1")
		for index := range keyCount {
			s.setRow(fmt.Sprint("k", index), "5", firstFork)
			commit.Mutations = slices.Concat(commit.Mutations, newWrite(110, fmt.Sprintf("%s k%d 1", operation, index)).Mutations)
		}
		id := s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 1, commit)

		// Before each commit, a client writes another key and leaves its value unchanged.
		writeCount := 0
		var writeNextKey func()
		writeNextKey = func() {
			key := fmt.Sprint("k", writeCount)
			s.version++
			s.setRow(key, string(s.rows[key].Value), s.version)
			writeCount, s.beforeCommit = writeCount+1, writeNextKey
		}
		s.beforeCommit = writeNextKey
		s.requireApply("", overwrite, id)
		s.beforeCommit = nil

		for index := range keyCount {
			expectedRefusal := ""
			if index < writeCount {
				expectedRefusal = "has changed"
			}
			s.requireApply(expectedRefusal, false, s.mergeWrite(kv.Timestamp(120+index), fmt.Sprintf("put k%d 0", index)))
		}
	}
}
