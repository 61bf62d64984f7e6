package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func TestDamagedLogOfOnlyCopyIsKept(t *testing.T) {
	rejoin := &pb.Procedure{Kind: pb.ProcedureKind_REJOIN, State: pb.Procedure_RUNNING}
	for name, test := range map[string]struct {
		role      wire.Role
		nodes     []uint32
		procedure *pb.Procedure
		isKept    bool
	}{
		"primary with one replica":    {wire.Role_ROLE_PRIMARY, []uint32{1}, nil, true},
		"primary with three replicas": {wire.Role_ROLE_PRIMARY, []uint32{1, 2, 3}, nil, false},
		"standby":                     {wire.Role_ROLE_STANDBY, []uint32{1}, nil, false},
		"rejoining standby":           {wire.Role_ROLE_STANDBY, []uint32{1}, rejoin, true},
	} {
		t.Run(name, func(t *testing.T) {
			deployment := newInitializedDeployment(t)
			directory, err := openDataDirectory(deployment, deployment.Nodes[0])
			require.NoError(t, err)
			defer directory.close()
			state := &wire.SiteState{
				Mode: &wire.Mode{Role: test.role}, Shards: []*wire.Placement{{Nodes: test.nodes}}, ReplicaCount: uint32(len(test.nodes)), SiteProcedure: test.procedure,
			}
			require.NoError(t, directory.setOnlyCopy(true))
			require.NoError(t, directory.setOnlyCopy(holdsOnlyCopy(state, 1)))
			require.NoError(t, os.Truncate(filepath.Join(directory.joinPath(logDirectoryName), "0000000000000001.wal"), 100))
			log, err := directory.openLog(wal.Options{Logger: slog.New(slog.DiscardHandler)})
			if test.isKept {
				require.ErrorContains(t, err, "no other node")
				require.NoDirExists(t, directory.joinPath(damagedLogDirectoryName))
			} else {
				require.NoError(t, err)
				require.NoError(t, log.Close())
			}
		})
	}
}
