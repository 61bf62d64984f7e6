package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestRunningClientSurvivesAuthorityRotations(t *testing.T) {
	t.Parallel()
	ctx, cluster := newContext(t), startSingleNode(t, localcluster.Options{UseTLS: true})
	files, nodes := security.Directory(cluster.Config().Security.TLSDirectory), cluster.Config().Nodes
	database, err := client.Open(ctx, client.Config{
		Endpoints: config.ClientAddresses(nodes), CAFile: files.CABundlePath(), CertificateFile: files.ClientPath(security.AdminClientName),
	})
	requireSuccess(t, err)
	defer database.Close()
	authority, err := security.LoadAuthority(cluster.Config())
	requireSuccess(t, err)
	// After two rotations, no chain leads to the authority that the client started with.
	for range 2 {
		requireSuccess(t, authority.Rotate())
		requireSuccess(t, authority.RenewAll(nodes, time.Hour))
		requireSuccess(t, authority.RetirePrevious())
	}
	requireSuccess(t, cluster.Restart(ctx, 1))
	requireSuccess(t, database.Put(ctx, []byte("key"), nil))
}

func TestExpiringCertificatesAreFindingsOnOtherNodesUntilRenewed(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, OmitStandby: true})
	node, nodes := connect(t, cluster, createToken(t, cluster, security.RoleMonitor)), cluster.Config().Nodes
	authority, err := security.LoadAuthority(cluster.Config())
	requireSuccess(t, err)
	waitForFindings := func(expected ...string) {
		t.Helper()
		admin, baseURL, err := cluster.NewHTTPClient(nodes[2].ID)
		requireSuccess(t, err)
		defer admin.CloseIdleConnections()
		(&endpoint{httpClient: admin, baseURL: baseURL}).sendHTTP(t, "GET /healthz", "")
		waitUntil(t, fmt.Sprintf("the findings are %v", expected), func() bool {
			status, err := node.GetStatus(t.Context(), &pb.GetStatusRequest{})
			return err == nil && slices.EqualFunc(health.CheckSite(status), expected, func(finding health.Finding, name string) bool { return finding.Name == name })
		})
	}
	requireSuccess(t, authority.IssueNodeCertificate(nodes[1], time.Hour))
	requireSuccess(t, authority.IssueClientCertificate(security.AdminClientName, security.RoleAdmin, time.Hour))
	waitForFindings("expiring_node_certificate", "expiring_client_certificate")
	requireSuccess(t, authority.IssueNodeCertificate(nodes[1], -time.Minute))
	waitForFindings("expired_certificate", "expiring_client_certificate")
	requireSuccess(t, authority.RenewAll(nodes, security.DefaultValidity))
	waitForFindings()
}
