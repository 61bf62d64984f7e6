package server_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

func TestRefusedAdminCallsAreRecorded(t *testing.T) {
	t.Parallel()
	ctx, cluster := newContext(t), startSingleNode(t, localcluster.Options{UseTLS: true})
	_, err := connect(t, cluster, createToken(t, cluster, security.RoleRead)).ReleaseSnapshots(ctx, &pb.ReleaseSnapshotsRequest{})
	require.Error(t, err)
	connect(t, cluster, "wrong").expectHTTP(t, "POST /v1/Admin/ListSnapshots", "{}", http.StatusUnauthorized, "")
	listed, err := connect(t, cluster, createToken(t, cluster, security.RoleAdmin)).ListAuditRecords(ctx, &pb.ListAuditRecordsRequest{})
	requireSuccess(t, err)
	var refusals []string
	for _, record := range listed.Records {
		if strings.HasPrefix(record.Result, "refused: ") && strings.HasPrefix(record.Address, "127.") {
			refusals = append(refusals, record.Caller+"/"+record.Role+"/"+record.Command)
		}
	}
	require.Equal(t, []string{"read/read/ReleaseSnapshots", "/none/ListSnapshots"}, refusals)
}

func TestOversizedProcedureRequestFails(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t, localcluster.Options{})
	self := cluster.Config().Nodes[0]
	stream, err := connect(t, cluster, "").RunProcedure(newContext(t), &pb.ProcedureRequest{
		Kind: pb.ProcedureKind_ADD_NODES,
		Nodes: []*pb.NodeDescription{{
			Id: 9, Site: self.Site, PeerAddress: self.HTTPAddress, CrossSitePeerAddress: self.HTTPAddress, ClientAddress: self.HTTPAddress,
			FailureDomain: strings.Repeat("a", 1<<20),
		}},
	})
	requireSuccess(t, err)
	procedure, err := stream.Recv()
	requireSuccess(t, err)
	require.Equal(t, pb.Procedure_FAILED, procedure.State)
	require.Contains(t, procedure.Message, "the limit is 131072")
}
