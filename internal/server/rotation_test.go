package server_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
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
