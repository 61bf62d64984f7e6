package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/server/audit"
	"github.com/jinhai-freight/plimsoll/internal/server/detach"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// `site detach` changes no file of the old deployment. It builds the new ones from hard links, and then exchanges the two sets:
//
//  1. It fills detach.tmp, which a repeated command deletes.
//  2. It renames that to detach.new. From here on the node does not start, and a repeated command only continues.
//  3. It moves the old files to before-detach-ID and the new ones into their place, and removes detach.new.
const (
	detachWorkDirectoryName   = "detach.tmp"
	detachStagedDirectoryName = "detach.new"
	detachedFilesPrefix       = "before-detach-"
)

// ErrNodeNotLocal reports that this machine does not have a node's data directory.
var ErrNodeNotLocal = errors.New("the data directory is not on this machine")

// StoppedNode is the locked data directory of a node, which belongs to either the old or the new deployment of `site detach`.
type StoppedNode struct {
	directory *dataDirectory
	logger    *slog.Logger
}

// OpenStoppedNode returns ErrNodeNotLocal if the data directory of self is missing or that of
// another node, as it is if all machines use one path.
func OpenStoppedNode(self config.Node, logger *slog.Logger) (*StoppedNode, error) {
	d := &dataDirectory{path: self.DataDirectory}
	text, err := os.ReadFile(d.joinPath(identityFileName))
	if err == nil {
		err = json.Unmarshal(text, &d.identity)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && d.identity.Node != self.ID:
		return nil, ErrNodeNotLocal
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", d.joinPath(identityFileName), err)
	case d.identity.FormatVersion > version.Latest:
		return nil, fmt.Errorf("data directory %s has format version %d, and this binary supports up to %d", d.path, d.identity.FormatVersion, version.Latest)
	}
	if d.lock, err = fsutil.LockDataDirectory(d.path); err != nil {
		return nil, fmt.Errorf("%w: stop all nodes of site %q first", err, self.Site)
	}
	return &StoppedNode{d, logger}, nil
}

// Close unlocks the directory.
func (n *StoppedNode) Close() { n.directory.close() }

// GetPreviousFilesPath returns the directory in which Convert keeps the files of the deployment previousID.
func (n *StoppedNode) GetPreviousFilesPath(previousID string) string {
	return n.directory.joinPath(detachedFilesPrefix + previousID)
}

// Inspect describes the node's data, which must belong to deployment.
func (n *StoppedNode) Inspect(deployment *config.Config) (report *detach.Report, err error) {
	err = n.useDisk(deployment, func(disk detach.Disk, isCopy bool) (err error) {
		if report, err = detach.Inspect(disk, deployment.ShardCount); err == nil {
			report.IsRestored = report.IsRestored || isCopy
		}
		return err
	})
	return report, errors.Join(err, os.RemoveAll(n.directory.joinPath(detachWorkDirectoryName)))
}

// Convert moves the node from the deployment previous to next, and adds record to its audit log. It continues an
// interrupted call, and does nothing after a finished one.
func (n *StoppedNode) Convert(plan *detach.Plan, previous, next *config.Config, record *pb.AuditRecord) error {
	d := n.directory
	isStaged, err := d.hasEntry(detachStagedDirectoryName)
	if err != nil || !isStaged && d.identity.DeploymentID == next.DeploymentID {
		return err
	}
	auditLog := audit.NewLog(d.joinPath(auditDirectoryName), audit.MaxFileBytes)
	if err := auditLog.Append(record); err != nil {
		return fmt.Errorf("write the audit log: %w", err)
	}
	if !isStaged {
		err = n.stageFiles(plan, previous, next)
	}
	if err == nil {
		err = n.exchangeFiles(previous.DeploymentID, next.DeploymentID)
	}
	if record.Result = "ok"; err != nil {
		record.Result = "failed: " + err.Error()
	}
	return errors.Join(err, auditLog.Append(record))
}

// useDisk calls use with the node's log, and with a copy of its bases in the work directory.
func (n *StoppedNode) useDisk(deployment *config.Config, use func(disk detach.Disk, isCopy bool) error) (err error) {
	d := n.directory
	if found := d.identity; found.DeploymentID != deployment.DeploymentID || found.ShardCount != deployment.ShardCount {
		return fmt.Errorf("data directory %s belongs to deployment %q with %d shards, not to %q with %d",
			d.path, found.DeploymentID, found.ShardCount, deployment.DeploymentID, deployment.ShardCount)
	}
	workPath := d.joinPath(detachWorkDirectoryName)
	if err := os.RemoveAll(workPath); err != nil {
		return err
	}
	if err := linkBases(d.joinPath(baseDirectoryName), filepath.Join(workPath, baseDirectoryName)); err != nil {
		return fmt.Errorf("link the tables of %s: %w", d.path, err)
	}
	disk, isCopy := detach.Disk{Node: d.identity.Node}, false
	log, err := wal.Open(vfs.Default, d.joinPath(logDirectoryName), wal.Options{Logger: n.logger})
	if err == nil {
		defer func() { err = errors.Join(err, log.Close()) }()
		disk.Log, isCopy = log, log.IsRestored()
	} else if _, isCorrupt := errors.AsType[*wal.CorruptionError](err); !isCorrupt {
		return err
	}
	engine, err := diskbase.Open(filepath.Join(workPath, baseDirectoryName), diskbase.Options{Gate: version.NewGate(version.Latest), Logger: n.logger})
	if err != nil {
		return err
	}
	disk.Engine = engine
	return errors.Join(use(disk, isCopy), engine.Close())
}

// linkBases durably copies the directory source, which may be missing. It links the files that are never changed in place.
func linkBases(source, target string) error {
	if err := fsutil.CreateDirectory(vfs.Default, target); err != nil {
		return err
	}
	entries, err := os.ReadDir(source)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		from, to := filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name())
		switch {
		case entry.IsDir():
			err = linkBases(from, to)
		case slices.Contains([]string{".table", ".sst", ".keys", ".commits", ".meta", ".tmp"}, filepath.Ext(from)):
			err = vfs.LinkOrCopy(vfs.Default, from, to)
		default:
			err = vfs.Copy(vfs.Default, from, to)
		}
		if err != nil {
			return err
		}
	}
	return fsutil.SyncDirectory(vfs.Default, target)
}

func (n *StoppedNode) stageFiles(plan *detach.Plan, previous, next *config.Config) error {
	d := n.directory
	self, err := next.FindNode(d.identity.Node)
	if err != nil {
		return err
	}
	var batch wal.Batch
	if err := n.useDisk(previous, func(disk detach.Disk, _ bool) (err error) {
		batch, err = plan.Convert(disk, next)
		return err
	}); err != nil {
		return errors.Join(err, os.RemoveAll(d.joinPath(detachWorkDirectoryName)))
	}
	work := &dataDirectory{path: d.joinPath(detachWorkDirectoryName)}
	log, err := wal.Open(vfs.Default, work.joinPath(logDirectoryName), wal.Options{Logger: n.logger})
	if err != nil {
		return err
	}
	if err := errors.Join(appendDurably(log, batch), log.Close()); err != nil {
		return err
	}
	converted := d.identity
	converted.FormatVersion, converted.DeploymentID, converted.Initial = version.Latest, next.DeploymentID, newInitialSettings(next, self)
	if err := work.writeIdentity(converted); err != nil {
		return err
	}
	return replaceDirectory(work.path, d.joinPath(detachStagedDirectoryName))
}

func (n *StoppedNode) exchangeFiles(previousID, nextID string) error {
	d, kept := n.directory, &dataDirectory{path: n.GetPreviousFilesPath(previousID)}
	staged := &dataDirectory{path: d.joinPath(detachStagedDirectoryName)}
	if d.identity.DeploymentID != nextID {
		if err := staged.requireDeployment(nextID); err != nil {
			return err
		}
		if err := errors.Join(fsutil.CreateDirectory(vfs.Default, kept.path), kept.writeIdentity(d.identity)); err != nil {
			return err
		}
	}
	// The identity file is replaced last and in one step, so the directory always has one.
	for _, name := range []string{logDirectoryName, baseDirectoryName, identityFileName} {
		isPending, err := staged.hasEntry(name)
		if isPending && name != identityFileName {
			err = moveEntry(d, kept, name)
		}
		if isPending && err == nil {
			err = moveEntry(staged, d, name)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(os.Remove(staged.path), fsutil.SyncDirectory(vfs.Default, d.path))
}

// requireDeployment refuses the staged files of a command with another output directory.
func (d *dataDirectory) requireDeployment(expectedID string) error {
	var found identity
	text, err := os.ReadFile(d.joinPath(identityFileName))
	if err == nil {
		err = json.Unmarshal(text, &found)
	}
	if err == nil && found.DeploymentID != expectedID {
		return fmt.Errorf("%s is for deployment %q, not %q: repeat the command with its first output directory", d.path, found.DeploymentID, expectedID)
	}
	return err
}

// moveEntry durably moves the entry name, if source has it.
func moveEntry(source, target *dataDirectory, name string) error {
	if err := os.Rename(source.joinPath(name), target.joinPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(fsutil.SyncDirectory(vfs.Default, target.path), fsutil.SyncDirectory(vfs.Default, source.path))
}

func (d *dataDirectory) hasEntry(name string) (bool, error) {
	_, err := os.Stat(d.joinPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// requireFinishedDetach keeps a node from starting on the log of one deployment and the tables of another.
func (d *dataDirectory) requireFinishedDetach() error {
	if isStaged, err := d.hasEntry(detachStagedDirectoryName); !isStaged {
		return errors.Join(err, os.RemoveAll(d.joinPath(detachWorkDirectoryName)))
	}
	return errors.New("`plimsoll site detach` has been interrupted: repeat that command")
}
