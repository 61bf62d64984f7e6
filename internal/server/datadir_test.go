package server

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// newInitializedDeployment returns a one-node deployment whose data directory exists.
func newInitializedDeployment(t *testing.T) *config.Config {
	t.Helper()
	deployment := config.New()
	deployment.ShardCount = 4
	deployment.Sites = []config.Site{{Name: "east", Role: config.Primary, ReplicaCount: 1}}
	deployment.Nodes = []config.Node{{ID: 1, Site: "east", DataDirectory: filepath.Join(t.TempDir(), "data")}}
	if err := Initialize(deployment, 1); err != nil {
		t.Fatal(err)
	}
	return deployment
}

func TestInitializeRunsOnlyOnce(t *testing.T) {
	if err := Initialize(newInitializedDeployment(t), 1); !errors.Is(err, ErrAlreadyInitialized) {
		t.Errorf("error is %v, expected ErrAlreadyInitialized", err)
	}
}

func TestInterruptedInitializationIsFinishedByTheNext(t *testing.T) {
	deployment := newInitializedDeployment(t)
	self := &deployment.Nodes[0]
	self.DataDirectory += "-interrupted"
	directory, err := lockDataDirectory(deployment, *self, newInitialSettings(deployment, *self))
	if err != nil {
		t.Fatal(err)
	}
	directory.close()
	if _, err := openDataDirectory(deployment, *self); err == nil || !strings.Contains(err.Error(), "plimsoll init --node 1") {
		t.Fatalf("the error of a start is %v, expected one that names init", err)
	}
	if err := Initialize(deployment, 1); err != nil {
		t.Fatal(err)
	}
	if directory, err = openDataDirectory(deployment, *self); err != nil {
		t.Fatal(err)
	}
	directory.close()
}

func TestDataDirectoryRefusalNamesTheCause(t *testing.T) {
	getIdentityPath := func(deployment *config.Config) string {
		return filepath.Join(deployment.Nodes[0].DataDirectory, identityFileName)
	}
	for expected, modify := range map[string]func(*testing.T, *config.Config) error{
		"belongs to deployment": func(_ *testing.T, d *config.Config) error { d.DeploymentID = "other"; return nil },
		"not node 2":            func(_ *testing.T, d *config.Config) error { d.Nodes[0].ID = 2; return nil },
		"shard_count 4":         func(_ *testing.T, d *config.Config) error { d.ShardCount = 8; return nil },
		"owner is unknown":      func(_ *testing.T, d *config.Config) error { return os.Remove(getIdentityPath(d)) },
		"is damaged":            func(_ *testing.T, d *config.Config) error { return os.Truncate(getIdentityPath(d), 5) },
		"format version is 99": func(_ *testing.T, d *config.Config) error {
			return os.WriteFile(getIdentityPath(d), []byte(`{"format_version": 99}`), 0o600)
		},
		"in use by another process": func(t *testing.T, d *config.Config) error {
			directory, err := openDataDirectory(d, d.Nodes[0])
			if err == nil {
				t.Cleanup(directory.close)
			}
			return err
		},
	} {
		t.Run(expected, func(t *testing.T) {
			deployment := newInitializedDeployment(t)
			if err := modify(t, deployment); err != nil {
				t.Fatal(err)
			}
			if _, err := openDataDirectory(deployment, deployment.Nodes[0]); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected one with %q", err, expected)
			}
		})
	}
}

func TestDamagedLogIsMovedAsideAndNotBootstrappedAgain(t *testing.T) {
	deployment := newInitializedDeployment(t)
	directory, err := openDataDirectory(deployment, deployment.Nodes[0])
	if err != nil {
		t.Fatal(err)
	}
	defer directory.close()
	countGroups := func() int {
		log, err := directory.openLog(wal.Options{Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		return len(log.GetGroups())
	}
	if count, expected := countGroups(), deployment.ShardCount+1; count != expected {
		t.Fatalf("the initialized log has %d groups, expected %d", count, expected)
	}
	const segmentName = "0000000000000001.wal"
	if err := os.Truncate(filepath.Join(directory.joinPath(logDirectoryName), segmentName), 100); err != nil {
		t.Fatal(err)
	}
	if count := countGroups(); count != 0 {
		t.Errorf("the replacement log has %d groups, expected none", count)
	}
	if _, err := os.Stat(filepath.Join(directory.joinPath(damagedLogDirectoryName), segmentName)); err != nil {
		t.Errorf("the damaged log was not kept: %v", err)
	}
}
