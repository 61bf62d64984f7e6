package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

func TestLockRangeEndsWithItsPrefix(t *testing.T) {
	restrictions := security.Restrictions{ReadPrefixes: []string{"tracking/"}, WritePrefixes: []string{"customs/"}}
	identity, err := security.NewClientIdentity("customs", security.RoleWrite, restrictions)
	require.NoError(t, err)
	keyRange := &pb.KeyRange{Start: []byte("customs/1"), End: []byte("tracking0")}
	require.Nil(t, CheckRequest(&identity, &pb.Request{Get: &pb.GetRequest{LockOwner: 1, LockRanges: []*pb.KeyRange{keyRange}}}))
	require.Equal(t, "customs0", string(keyRange.End))
}
