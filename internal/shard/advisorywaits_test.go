package shard

import (
	"slices"
	"testing"
	"time"
)

func TestAdvisoryWaitExpiresAtItsLatestDeadline(t *testing.T) {
	var table advisoryWaitTable
	waits := make([]advisoryWait, 4)
	for index := range waits {
		waits[index].Owner.Token, waits[index].deadline = uint64(index), 2*time.Second
		table.put(&waits[index])
	}
	waits[1].deadline, waits[2].deadline = time.Second, 3*time.Second
	table.put(&waits[1])
	table.put(&waits[2])
	table.remove(&waits[3])
	for second, expected := range [][]uint64{nil, {1}, {0}, {2}} {
		var expired []uint64
		table.expire(time.Duration(second)*time.Second, func(wait *advisoryWait) {
			table.remove(wait)
			expired = append(expired, wait.Owner.Token)
		})
		if !slices.Equal(expired, expected) {
			t.Fatalf("the owners %v expired at %d s, expected %v", expired, second, expected)
		}
	}
	if count := len(table.byOwner) + len(table.byDeadline); count > 0 {
		t.Fatalf("the table retains %d elements", count)
	}
}
