package server_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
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

func TestRefusalsAfterTheAuthenticationAreRecordedOnce(t *testing.T) {
	t.Parallel()
	ctx, cluster := newContext(t), startSingleNode(t, localcluster.Options{UseTLS: true})
	admin := connect(t, cluster, createToken(t, cluster, security.RoleAdmin))
	_, err := admin.ReleaseSnapshots(metadata.AppendToOutgoingContext(ctx, kv.DeploymentHeader, "other"), &pb.ReleaseSnapshotsRequest{})
	require.Error(t, err)
	admin.expectHTTP(t, "POST /v1/Admin/CollectDigests", "{}", http.StatusForbidden, "", kv.DeploymentHeader, "other")
	admin.expectHTTP(t, "POST /v1/Admin/ReformGroups", `{"unknown": 1}`, http.StatusBadRequest, "")
	admin.expectHTTP(t, "POST /v1/Admin/PurgeLostTransactions?dry_run=true", "{}", http.StatusBadRequest, "")
	_, err = admin.ListAuditRecords(ctx, &pb.ListAuditRecordsRequest{Limit: 77777})
	require.Error(t, err)

	listed, err := admin.ListAuditRecords(ctx, &pb.ListAuditRecordsRequest{})
	requireSuccess(t, err)
	var commands []string
	for _, record := range listed.Records {
		require.Equal(t, "admin", record.Caller)
		require.Regexp(t, "^refused: ", record.Result)
		commands = append(commands, record.Command)
	}
	require.Equal(t, []string{"ReleaseSnapshots", "CollectDigests", "ReformGroups", "PurgeLostTransactions", "ListAuditRecords"}, commands)
	require.Contains(t, listed.Records[4].Arguments, "77777")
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
