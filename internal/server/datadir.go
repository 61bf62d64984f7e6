package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/server/node"
	"github.com/jinhai-freight/plimsoll/internal/server/seed"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// The contents of a data directory. The identity file is written before any data.
const (
	identityFileName = "identity.json"
	logDirectoryName = "wal"
	// The last log that was found damaged. It is kept for inspection and never read.
	damagedLogDirectoryName = "wal.damaged"
	baseDirectoryName       = "base"
	auditDirectoryName      = "audit"
)

// ErrAlreadyInitialized reports that Initialize found a data directory in use.
var ErrAlreadyInitialized = errors.New("already initialized")

// identity binds a data directory to one node of one deployment.
type identity struct {
	// FormatVersion is the highest deployment version whose formats the directory may contain.
	FormatVersion version.Deployment `json:"format_version"`
	DeploymentID  string             `json:"deployment_id"`
	Node          kv.NodeID          `json:"node_id"`
	Site          string             `json:"site"`
	ShardCount    int                `json:"shard_count"`
	// Initial is nil unless the directory was created by Initialize, in a later release than the first.
	Initial *initialSettings `json:"initial,omitempty"`
	// IsInitializing means that Initialize has not finished.
	IsInitializing bool `json:"is_initializing,omitempty"`
}

// dataDirectory is a locked data directory whose identity has been checked.
type dataDirectory struct {
	path string
	lock *flock.Flock
	// isNew reports that the directory had no identity before it was opened.
	isNew bool
	// identity is as the directory was opened.
	identity identity
	// gate follows the format version in the identity file.
	gate *version.Gate
}

// Initialize creates the data directory of an initial member, with its replicas
// of the site's groups, or finishes an interrupted call. It cannot know that the node has not had an earlier disk,
// so those replicas vote only once all other voters have reported their logs.
func Initialize(deployment *config.Config, id kv.NodeID) error {
	return InitializeWithRows(context.Background(), deployment, id, nil)
}

// InitializeWithRows is Initialize for replicas that start with the rows of source, unless that is nil.
func InitializeWithRows(ctx context.Context, deployment *config.Config, id kv.NodeID, source seed.Source) error {
	self, err := deployment.FindNode(id)
	if err != nil {
		return err
	}
	if self.JoinsLater {
		return fmt.Errorf("node %d has joins_later set, so it starts with an empty data directory", id)
	}
	initial := newInitialSettings(deployment, self)
	if source != nil {
		initial.Seed = fmt.Sprintf("%016x", source.GetID())
	}
	directory, err := lockDataDirectory(deployment, self, initial)
	if err != nil {
		return err
	}
	defer directory.close()
	if !directory.isInitializing() {
		return fmt.Errorf("data directory %s is %w", directory.path, ErrAlreadyInitialized)
	}
	state := control.NewInitialState(deployment, self.Site)
	stagedName, err := directory.stageReplicas(ctx, source, deployment, state)
	if err != nil {
		return err
	}
	if err := os.RemoveAll(directory.joinPath(logDirectoryName)); err != nil {
		return err
	}
	log, err := wal.Open(vfs.Default, directory.joinPath(logDirectoryName), wal.Options{})
	if err != nil {
		return err
	}
	batch := node.Bootstrap(id, state)
	for _, update := range batch.Updates {
		batch.Metadata = append(batch.Metadata, multiraft.MarkSuspect(update.Group))
	}
	if err := errors.Join(appendDurably(log, batch), log.Close()); err != nil {
		return err
	}
	if directory.identity.Initial = initial; stagedName != "" {
		// The base directory ends the initialization, so the identity must be final before it appears.
		if err := directory.writeIdentity(directory.identity); err != nil {
			return err
		}
		if err := replaceDirectory(directory.joinPath(stagedName), directory.joinPath(baseDirectoryName)); err != nil {
			return err
		}
	}
	directory.identity.IsInitializing = false
	return directory.writeIdentity(directory.identity)
}

// isInitializing is false once a node has run on the directory, as 4ec7aff2 would without reading the mark.
func (d *dataDirectory) isInitializing() bool {
	_, err := os.Stat(d.joinPath(baseDirectoryName))
	return d.identity.IsInitializing && errors.Is(err, fs.ErrNotExist)
}

func openDataDirectory(deployment *config.Config, self config.Node) (*dataDirectory, error) {
	directory, err := lockDataDirectory(deployment, self, nil)
	if err == nil && directory.isInitializing() {
		directory.close()
		return nil, fmt.Errorf("the initialization of data directory %s was interrupted: run `plimsoll init --node %d` again, with the same --from-backup if it had one", directory.path, self.ID)
	}
	return directory, err
}

// lockDataDirectory stores initial, which may be nil, if the directory is new.
func lockDataDirectory(deployment *config.Config, self config.Node, initial *initialSettings) (*dataDirectory, error) {
	lock, err := fsutil.LockDataDirectory(self.DataDirectory)
	if err != nil {
		return nil, err
	}
	d := &dataDirectory{path: self.DataDirectory, lock: lock}
	expected := identity{version.Oldest, deployment.DeploymentID, self.ID, self.Site, deployment.ShardCount, initial, initial != nil}
	if err := d.establishIdentity(expected); err != nil {
		d.close()
		return nil, fmt.Errorf("data directory %s: %w", d.path, err)
	}
	d.gate = version.NewGate(d.identity.FormatVersion)
	return d, nil
}

// raiseVersion makes older binaries refuse the directory, and then allows the formats of target.
func (d *dataDirectory) raiseVersion(target version.Deployment) error {
	if d.gate.Allows(target) {
		return nil
	}
	raised := d.identity
	raised.FormatVersion = target
	if err := d.writeIdentity(raised); err != nil {
		return fmt.Errorf("raise data directory %s to format version %d: %w", d.path, target, err)
	}
	d.gate.Raise(target)
	return nil
}

func (d *dataDirectory) joinPath(name string) string { return filepath.Join(d.path, name) }

func (d *dataDirectory) close() { d.lock.Close() }

// establishIdentity checks the identity file, or writes it if there is no data yet.
func (d *dataDirectory) establishIdentity(expected identity) error {
	if err := d.requireFinishedDetach(); err != nil {
		return err
	}
	text, err := os.ReadFile(d.joinPath(identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		d.isNew, d.identity = true, expected
		return d.createIdentity(expected)
	} else if err != nil {
		return err
	}
	var found identity
	if err := json.Unmarshal(text, &found); err != nil {
		return fmt.Errorf("%s is damaged (%w); empty the directory to refill the node from its peers", identityFileName, err)
	}
	switch {
	case found.FormatVersion < version.V1 || found.FormatVersion > version.Latest:
		return fmt.Errorf("its format version is %d, and this binary supports versions %d to %d", found.FormatVersion, version.V1, version.Latest)
	case found.DeploymentID != expected.DeploymentID:
		return fmt.Errorf("it belongs to deployment %q, not %q", found.DeploymentID, expected.DeploymentID)
	case found.Node != expected.Node || found.Site != expected.Site:
		return fmt.Errorf("it belongs to node %d of site %q, not node %d of site %q", found.Node, found.Site, expected.Node, expected.Site)
	case found.ShardCount != expected.ShardCount:
		return fmt.Errorf("it was created with shard_count %d, which cannot change to %d", found.ShardCount, expected.ShardCount)
	}
	d.identity = found
	return nil
}

func (d *dataDirectory) createIdentity(value identity) error {
	for _, name := range []string{logDirectoryName, baseDirectoryName} {
		if _, err := os.Stat(d.joinPath(name)); err == nil {
			return fmt.Errorf("it contains %s but no %s, so its owner is unknown", name, identityFileName)
		}
	}
	return d.writeIdentity(value)
}

func (d *dataDirectory) writeIdentity(value identity) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := fsutil.ReplaceFile(d.joinPath(identityFileName), append(text, '\n'), 0o600); err != nil {
		return err
	}
	return fsutil.SyncDirectory(vfs.Default, filepath.Dir(d.path))
}

// openLog opens the write-ahead log. A damaged log is replaced by an empty one,
// so the node's replicas rejoin as learners under new IDs, unless one of them is the only copy.
func (d *dataDirectory) openLog(options wal.Options) (*wal.FileLog, error) {
	path, damagedPath := d.joinPath(logDirectoryName), d.joinPath(damagedLogDirectoryName)
	log, err := wal.Open(vfs.Default, path, options)
	if _, isCorrupt := errors.AsType[*wal.CorruptionError](err); !isCorrupt {
		return log, err
	}
	if err := d.requireOtherCopies(err); err != nil {
		return nil, err
	}
	options.Logger.Error("the write-ahead log is damaged; starting without it to catch up from the peers", "error", err, "moved_to", damagedPath)
	if err := replaceDirectory(path, damagedPath); err != nil {
		return nil, fmt.Errorf("move the damaged write-ahead log aside: %w", err)
	}
	return wal.Open(vfs.Default, path, options)
}

// markRestored keeps the replicas in log from voting until they have caught up.
func markRestored(log *wal.FileLog, logger *slog.Logger) error {
	logger.Warn("the data directory is a copy or was restored; its replicas do not vote until their peers have checked them")
	if err := appendDurably(log, restorecheck.MarkRestored(log)); err != nil {
		return err
	}
	return log.AcknowledgeRestore()
}

// appendDurably waits until batch is synced. A log that has failed or has no space never reports that.
func appendDurably(log wal.Log, batch wal.Batch) error {
	synced := make(chan struct{})
	log.Append(batch, func() { close(synced) })
	select {
	case <-synced:
		return nil
	case <-time.After(timing.StartupWriteTimeout):
		return fmt.Errorf("a write to the log did not finish within %s: the disk is full or has failed", timing.StartupWriteTimeout)
	}
}

// replaceDirectory durably moves source over its sibling destination.
func replaceDirectory(source, destination string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	if err := os.Rename(source, destination); err != nil {
		return err
	}
	return fsutil.SyncDirectory(vfs.Default, filepath.Dir(destination))
}
