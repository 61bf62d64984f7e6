package acceptance

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// TestLargeValueIsUnchangedInBothSites uses a value with a match at the codec's
// maximum offset. .ci/run repeats it with a binary that has no assembly code.
func TestLargeValueIsUnchangedInBothSites(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 1})
	o, database := operator{t, cluster}, localclustertest.OpenClient(t, cluster)
	key, expected := []byte("large"), make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected[1000:1200]) // Never fails.
	copy(expected[2_163_688:], expected[1000:1200])
	o.waitUntil("the value is written", func() error { return database.Put(t.Context(), key, expected) })

	var onPrimary, onStandby client.Value
	o.waitUntil("both sites have the key", func() (err error) {
		if onPrimary, err = database.Get(t.Context(), key); err != nil {
			return err
		}
		return database.ViewStandby(t.Context(), func(txn *client.Txn) (err error) {
			if onStandby, err = txn.Get(key); err == nil && !onStandby.Found {
				return errors.New("the standby lacks the key")
			}
			return err
		})
	})
	if !bytes.Equal(onPrimary.Data, expected) {
		t.Error("the primary returns other bytes than were written")
	}
	if !bytes.Equal(onStandby.Data, expected) {
		t.Error("the standby returns other bytes than were written")
	}
}
