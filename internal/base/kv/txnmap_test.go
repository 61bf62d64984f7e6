package kv_test

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestTxnMapAgreesWithBuiltInMap(t *testing.T) {
	const idCount = 40
	rapid.Check(t, func(t *rapid.T) {
		var table kv.TxnMap[int]
		expected := map[kv.TxnID]int{}
		newID := func(number uint64) kv.TxnID { return kv.TxnID{High: number / 4, Low: number % 4} }
		for step := range 300 {
			if id := newID(rapid.Uint64Range(0, idCount-1).Draw(t, "ID")); rapid.Bool().Draw(t, "deletes") {
				table.Delete(id)
				delete(expected, id)
			} else {
				table.Put(id, step)
				expected[id] = step
			}
			for number := range uint64(idCount) {
				value, found := table.Get(newID(number))
				if expectedValue, isExpected := expected[newID(number)]; value != expectedValue || found != isExpected || table.Len() != len(expected) {
					t.Fatalf("Get(%v) = %d, %t with %d entries, expected the map %v", newID(number), value, found, table.Len(), expected)
				}
			}
		}
	})
}
