package access

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

func newCustomsIdentity(t *testing.T) *security.Identity {
	identity, err := security.NewClientIdentity("customs", security.RoleWrite, security.Restrictions{ReadPrefixes: []string{"tracking/"}, WritePrefixes: []string{"customs/"}})
	require.NoError(t, err)
	return &identity
}

func TestLostTransactionWithUnreadableKeyIsRefused(t *testing.T) {
	entries := []*pb.LostTransaction{{Mutations: []*pb.Mutation{{Key: []byte("customs/1")}, {Key: []byte("tracking/1")}}}}
	require.Nil(t, CheckLostTransactions(newCustomsIdentity(t), entries))

	entries = append(entries, &pb.LostTransaction{Mutations: []*pb.Mutation{{Key: []byte("customs/2")}, {Key: []byte("billing/1")}}})
	failure := CheckLostTransactions(newCustomsIdentity(t), entries)
	require.Equal(t, pb.Error_PERMISSION_DENIED, failure.GetCode())
	require.NotContains(t, failure.String(), "billing")
	require.Nil(t, CheckLostTransactions(&security.Identity{Role: security.RoleRead}, entries))
}

func TestOperationWithoutRuleIsRefused(t *testing.T) {
	for _, request := range []*pb.Request{{}, {Commit: &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: 99, Key: []byte("customs/1")}}}}} {
		require.Equal(t, pb.Error_PERMISSION_DENIED, CheckRequest(newCustomsIdentity(t), request).GetCode(), "request {%v}", request)
	}
}

// A new field of type bytes or KeyRange may name a key. Add its check before adding it here.
func TestEveryKeyFieldHasRule(t *testing.T) {
	var names []string
	var visitMessage func(protoreflect.MessageDescriptor)
	visitMessage = func(message protoreflect.MessageDescriptor) {
		for index := range message.Fields().Len() {
			if field := message.Fields().Get(index); field.Kind() == protoreflect.BytesKind || field.Message() != nil && field.Message().Name() == "KeyRange" {
				names = append(names, string(message.Name()+"."+field.Name()))
			} else if field.Message() != nil && message.Name() != "ResolveRequest" {
				visitMessage(field.Message())
			}
		}
	}
	visitMessage((&pb.Request{}).ProtoReflect().Descriptor())
	visitMessage((&pb.WatchRequest{}).ProtoReflect().Descriptor())
	require.ElementsMatch(t, []string{
		"GetRequest.keys", "GetRequest.lock_ranges", "ScanRequest.range", "CommitRequest.read_keys", "CommitRequest.read_ranges",
		"Condition.key", "Mutation.key", "Mutation.range", "WatchRequest.prefix",
		// These name no key.
		"CommitRequest.transaction_id", "Condition.value", "Mutation.value", "WatchRequest.resume_token",
	}, names)
}
