package shard

import (
	"bytes"
	"testing"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func TestLostRowsIncludeDismissalsButNotApplies(t *testing.T) {
	for state, expected := range map[plimsollv1.LostTransaction_State]bool{plimsollv1.LostTransaction_DISMISSED: true, plimsollv1.LostTransaction_APPLIED: false} {
		var mark storage.Change
		mark.Kind, mark.Key, mark.Value, mark.Version = kv.Put, []byte(kv.ReconciliationKeyPrefix+"mark"), []byte{byte(state)}, 1
		if isExported := bytes.Contains(encodeLostChanges([]storage.Change{mark}, false), mark.Key); isExported != expected {
			t.Errorf("the mark %v is exported: %t, expected %t", state, isExported, expected)
		}
	}
}
