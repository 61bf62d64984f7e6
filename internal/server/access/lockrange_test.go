package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

func TestLockRangeIsReducedToItsWritablePart(t *testing.T) {
	restrictions := security.Restrictions{ReadPrefixes: []string{"billing/", "cu", "tracking/"}, WritePrefixes: []string{"customs/"}}
	identity, err := security.NewClientIdentity("customs", security.RoleWrite, restrictions)
	require.NoError(t, err)
	for requested, expected := range map[[2]string][]string{
		{"customs/1", "customs/2"}:  {"customs/1", "customs/2"},
		{"customs/1", "tracking0"}:  {"customs/1", "customs0"},
		{"billing/", "customs/2"}:   {"customs/", "customs/2"},
		{"cu", ""}:                  {"customs/", "customs0"},
		{"billing/", "billing0"}:    nil,
		{"tracking/1", "tracking0"}: nil,
	} {
		get := &pb.GetRequest{LockOwner: 1, LockRanges: []*pb.KeyRange{{Start: []byte(requested[0]), End: []byte(requested[1])}}}
		require.Nil(t, CheckRequest(&identity, &pb.Request{Get: get}))
		var bounds []string
		for _, locked := range get.LockRanges {
			bounds = append(bounds, string(locked.Start), string(locked.End))
		}
		require.Equal(t, expected, bounds, "requested %q", requested)
	}
}
