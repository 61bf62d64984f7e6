package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/control"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/node"
	"github.com/jinhai-freight/plimsoll/internal/wal"
)

// The contents of a data directory. The identity file is written before any data.
const (
	directoryFormatVersion = 1

	identityFileName = "identity.json"
	lockFileName     = "LOCK"
	logDirectoryName = "wal"
	// The last log that was damaged or declared old. It is kept for inspection and never read.
	retiredLogDirectoryName = "wal.retired"
	baseDirectoryName       = "base"
)

// ErrAlreadyInitialized reports that Initialize found a data directory in use.
var ErrAlreadyInitialized = errors.New("already initialized")

// identity binds a data directory to one node of one deployment.
type identity struct {
	FormatVersion int       `json:"format_version"`
	DeploymentID  string    `json:"deployment_id"`
	Node          kv.NodeID `json:"node_id"`
	Site          string    `json:"site"`
	ShardCount    int       `json:"shard_count"`
}

// dataDirectory is a locked data directory whose identity has been checked.
type dataDirectory struct {
	path string
	lock *flock.Flock
	// isNew reports that the directory had no identity before it was opened.
	isNew bool
}

// Initialize creates the data directory of an initial member, with its replicas
// of the site's groups. It must run once per node, when the deployment is
// created. A node that has lost its disk is started with Run alone: a second
// Initialize would let it vote as if it had never acknowledged anything.
func Initialize(deployment *config.Config, id kv.NodeID) error {
	self, err := deployment.FindNode(id)
	if err != nil {
		return err
	}
	if self.JoinsLater {
		return fmt.Errorf("node %d has joins_later set, so it starts with an empty data directory", id)
	}
	directory, err := openDataDirectory(deployment, self)
	if err != nil {
		return err
	}
	defer directory.close()
	if !directory.isNew {
		return fmt.Errorf("data directory %s is %w", directory.path, ErrAlreadyInitialized)
	}
	log, err := wal.Open(vfs.Default, directory.joinPath(logDirectoryName), wal.Options{})
	if err != nil {
		return err
	}
	synced := false
	log.Append(node.Bootstrap(id, control.NewInitialState(deployment, self.Site)), func() { synced = true })
	if err := log.Close(); err != nil {
		return err
	}
	if !synced {
		return fmt.Errorf("cannot write the log in %s: the disk is full", directory.path)
	}
	return nil
}

func openDataDirectory(deployment *config.Config, self config.Node) (*dataDirectory, error) {
	d := &dataDirectory{path: self.DataDirectory}
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	d.lock = flock.New(d.joinPath(lockFileName))
	if locked, err := d.lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", d.path, err)
	} else if !locked {
		return nil, fmt.Errorf("data directory %s is in use by another process", d.path)
	}
	expected := identity{directoryFormatVersion, deployment.DeploymentID, self.ID, self.Site, deployment.ShardCount}
	if err := d.establishIdentity(expected); err != nil {
		d.close()
		return nil, fmt.Errorf("data directory %s: %w", d.path, err)
	}
	return d, nil
}

func (d *dataDirectory) joinPath(name string) string { return filepath.Join(d.path, name) }

func (d *dataDirectory) close() { d.lock.Close() }

// establishIdentity checks the identity file, or writes it if there is no data yet.
func (d *dataDirectory) establishIdentity(expected identity) error {
	text, err := os.ReadFile(d.joinPath(identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		d.isNew = true
		return d.writeIdentity(expected)
	} else if err != nil {
		return err
	}
	var found identity
	if err := json.Unmarshal(text, &found); err != nil {
		return fmt.Errorf("%s is damaged (%w); empty the directory to refill the node from its peers", identityFileName, err)
	}
	switch {
	case found.FormatVersion != expected.FormatVersion:
		return fmt.Errorf("its format version is %d, and this binary supports version %d", found.FormatVersion, expected.FormatVersion)
	case found.DeploymentID != expected.DeploymentID:
		return fmt.Errorf("it belongs to deployment %q, not %q", found.DeploymentID, expected.DeploymentID)
	case found.Node != expected.Node || found.Site != expected.Site:
		return fmt.Errorf("it belongs to node %d of site %q, not node %d of site %q", found.Node, found.Site, expected.Node, expected.Site)
	case found.ShardCount != expected.ShardCount:
		return fmt.Errorf("it was created with shard_count %d, which cannot change to %d", found.ShardCount, expected.ShardCount)
	}
	return nil
}

func (d *dataDirectory) writeIdentity(value identity) error {
	for _, name := range []string{logDirectoryName, baseDirectoryName} {
		if _, err := os.Stat(d.joinPath(name)); err == nil {
			return fmt.Errorf("it contains %s but no %s, so its owner is unknown", name, identityFileName)
		}
	}
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(d.joinPath(identityFileName), append(text, '\n'), 0o600, renameio.WithTempDir(d.path)); err != nil {
		return err
	}
	return errors.Join(syncDirectory(d.path), syncDirectory(filepath.Dir(d.path)))
}

// openLog opens the write-ahead log. A log that is damaged, or that the operator
// declares restored, may lack what the node once acknowledged. It is replaced by
// an empty one, so the node's replicas rejoin as learners under new IDs.
func (d *dataDirectory) openLog(options wal.Options, restored bool, logger *slog.Logger) (*wal.FileLog, error) {
	path := d.joinPath(logDirectoryName)
	reason := "the node was started with --restored"
	if !restored {
		log, err := wal.Open(vfs.Default, path, options)
		if _, isCorrupt := errors.AsType[*wal.CorruptionError](err); !isCorrupt {
			return log, err
		}
		reason = err.Error()
	}
	retiredPath := d.joinPath(retiredLogDirectoryName)
	logger.Warn("retiring the write-ahead log; the node will catch up from its peers", "reason", reason, "moved_to", retiredPath)
	if err := replaceDirectory(path, retiredPath); err != nil {
		return nil, fmt.Errorf("retire the write-ahead log: %w", err)
	}
	return wal.Open(vfs.Default, path, options)
}

// replaceDirectory durably moves source, if it exists, over its sibling destination.
func replaceDirectory(source, destination string) error {
	if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	if err := os.Rename(source, destination); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(destination))
}

func syncDirectory(path string) error {
	directory, err := vfs.Default.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
