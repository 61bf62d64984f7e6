package server

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/server/detach"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// plannedNode is an initialized data directory with the plan that detaches it.
type plannedNode struct {
	*testing.T
	previous, next *config.Config
	plan           *detach.Plan
}

func newPlannedNode(t *testing.T) plannedNode {
	p := plannedNode{T: t, previous: config.New()}
	p.previous.ShardCount, p.previous.Sites = 2, []config.Site{{Name: "east", Role: config.Primary, ReplicaCount: 1}}
	p.previous.Nodes = []config.Node{{ID: 1, Site: "east", DataDirectory: filepath.Join(t.TempDir(), "node")}}
	require.NoError(t, Initialize(p.previous, 1))
	p.plan = detach.NewPlan(detach.Reports{p.inspect(p.previous)}, p.previous.ShardCount, 7)
	p.next = p.plan.NewConfig(p.previous, "east", config.NewDeploymentID())
	return p
}

func (p plannedNode) useNode(deployment *config.Config, use func(*StoppedNode) error) error {
	node, err := OpenStoppedNode(deployment.Nodes[0], slog.New(slog.DiscardHandler))
	require.NoError(p, err)
	defer node.Close()
	return use(node)
}

func (p plannedNode) inspect(deployment *config.Config) (report *detach.Report) {
	require.NoError(p, p.useNode(deployment, func(node *StoppedNode) (err error) {
		report, err = node.Inspect(deployment)
		return err
	}))
	return report
}

func (p plannedNode) convert(next *config.Config) error {
	return p.useNode(p.previous, func(node *StoppedNode) error {
		return node.Convert(p.plan, p.previous, next, &pb.AuditRecord{UnixNs: 1, Role: "admin"})
	})
}

func TestDetachContinuesAfterEachRename(t *testing.T) {
	for renameCount := range 6 {
		t.Run(fmt.Sprint(renameCount), func(t *testing.T) {
			p := newPlannedNode(t)
			old := *p.previous
			require.NoError(t, p.useNode(p.previous, func(node *StoppedNode) error {
				require.NoError(t, node.stageFiles(p.plan, p.previous, p.next))
				current, kept := node.directory, &dataDirectory{path: node.GetPreviousFilesPath(old.DeploymentID)}
				staged := &dataDirectory{path: current.joinPath(detachStagedDirectoryName)}
				require.NoError(t, os.Mkdir(kept.path, 0o700))
				renames := []struct {
					source, target *dataDirectory
					name           string
				}{
					{current, kept, logDirectoryName}, {staged, current, logDirectoryName},
					{current, kept, baseDirectoryName}, {staged, current, baseDirectoryName}, {staged, current, identityFileName},
				}
				for _, rename := range renames[:renameCount] {
					require.NoError(t, moveEntry(rename.source, rename.target, rename.name))
				}
				old.Nodes = []config.Node{{ID: 1, Site: "east", DataDirectory: kept.path}}
				return kept.writeIdentity(current.identity)
			}))
			for _, deployment := range []*config.Config{p.previous, p.next} {
				_, err := openDataDirectory(deployment, deployment.Nodes[0])
				require.ErrorContains(t, err, "repeat that command")
			}
			require.Error(t, p.convert(p.plan.NewConfig(p.previous, "east", config.NewDeploymentID())), "another plan must not finish the exchange")
			require.NoError(t, p.convert(p.next))
			require.Equal(t, p.plan.Timeline, p.inspect(p.next).State.Mode.Timeline)
			require.Len(t, p.inspect(&old).State.Timelines, 1)
			directory, err := openDataDirectory(p.next, p.next.Nodes[0])
			require.NoError(t, err)
			directory.close()
		})
	}
}

func TestDetachRefusesNodeThatHasRunSinceItsInspection(t *testing.T) {
	p := newPlannedNode(t)
	log, err := wal.Open(vfs.Default, filepath.Join(p.previous.Nodes[0].DataDirectory, logDirectoryName), wal.Options{})
	require.NoError(t, err)
	require.NoError(t, appendDurably(log, wal.Batch{Metadata: []wal.Metadata{{Key: "key", Value: []byte{1}}}}))
	require.NoError(t, log.Close())
	require.ErrorIs(t, p.convert(p.next), detach.ErrOutdatedReport)
	require.Len(t, p.inspect(p.previous).State.Timelines, 1)
}
