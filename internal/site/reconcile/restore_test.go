package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestRestoreOfAnEndedJobWritesNothing(t *testing.T) {
	site := newMemorySite(t)
	request := &pb.RestoreLostTransactionsRequest{
		Rows:      []*pb.Row{{Key: entryID{}.getMarkKey()}},
		Condition: &pb.Condition{Kind: pb.Condition_VERSION_EQUALS, Key: []byte("header"), Version: 7},
	}
	require.Equal(t, pb.Error_CONDITION_FAILED, getFailure(site.log.Restore(t.Context(), request)).GetCode())
	require.Empty(t, site.rows)
	site.rows["header"] = &pb.Value{Version: 7}
	require.NoError(t, site.log.Restore(t.Context(), request))
	require.Len(t, site.rows, 2)
}
