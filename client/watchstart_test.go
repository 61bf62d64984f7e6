package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestFeedStartsAtTheCall(t *testing.T) {
	t.Parallel()
	db := localclustertest.OpenClient(t, localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true}))
	feed := db.Watch(t.Context(), client.WatchOptions{})
	require.NoError(t, db.Put(t.Context(), []byte("first"), nil))
	// The client learns of later epochs meanwhile.
	time.Sleep(3 * time.Second)
	require.NoError(t, db.Put(t.Context(), []byte("second"), nil))
	for batch, err := range feed {
		if require.NoError(t, err); len(batch.Transactions) > 0 {
			require.Equal(t, "first", string(batch.Transactions[0].Mutations[0].Key))
			break
		}
	}
}
