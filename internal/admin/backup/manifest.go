// Package backup copies one snapshot of a deployment to a directory, and loads
// it into an empty deployment. It uses only the public API.
//
// A backup is one compressed file per shard, one for the reconciliation log, and a
// manifest with their checksums.
// The manifest is written last, after the files are durable, so a directory with
// a manifest is complete. A restore checks every file before it writes anything.
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

const (
	formatVersion = 2
	manifestName  = "manifest.json"

	directoryMode = 0o700
	fileMode      = 0o600
	// concurrentFileCount bounds the shard files that are open at once.
	concurrentFileCount = 8
)

// Summary describes a backup as a whole.
type Summary struct {
	FormatVersion int               `json:"format_version"`
	DeploymentID  string            `json:"deployment_id"`
	Timeline      client.TimelineID `json:"timeline,string"`
	Timestamp     client.Timestamp  `json:"timestamp,string"`
	// SnapshotTime is the approximate wall-clock time of Timestamp.
	SnapshotTime time.Time `json:"snapshot_time"`
	ShardCount   int       `json:"shard_count"`
	bulk.Counts
	CompressedBytes int64 `json:"compressed_bytes"`
}

// manifest is the contents of manifest.json.
type manifest struct {
	Summary
	// Files has one element per shard.
	Files []shardFile `json:"files"`
	// ReconciliationLog is nil in format version 1.
	ReconciliationLog *shardFile `json:"reconciliation_log"`
}

// shardFile describes the file of one shard.
type shardFile struct {
	bulk.Counts
	CompressedBytes int64 `json:"compressed_bytes"`
	// SHA256 is the hexadecimal checksum of the compressed file.
	SHA256 string `json:"sha256"`
}

func getShardPath(directory string, shard int) string {
	return filepath.Join(directory, fmt.Sprintf("shard-%04d.zst", shard))
}

func (m *manifest) sumFiles() (counts bulk.Counts, compressedBytes int64) {
	for _, file := range m.Files {
		counts = counts.Add(file.Counts)
		compressedBytes += file.CompressedBytes
	}
	return counts, compressedBytes
}

func writeManifest(directory string, m *manifest) error {
	data, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	// The first sync makes the shard files' names durable before the manifest's.
	if err := fsutil.SyncDirectory(vfs.Default, directory); err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(directory, manifestName), append(data, '\n'), fileMode); err != nil {
		return err
	}
	return errors.Join(fsutil.SyncDirectory(vfs.Default, directory), fsutil.SyncDirectory(vfs.Default, filepath.Dir(filepath.Clean(directory))))
}

func readManifest(directory string) (*manifest, error) {
	path := filepath.Join(directory, manifestName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a complete backup: it has no %s", directory, manifestName)
	} else if err != nil {
		return nil, err
	}
	// A newer format may give the other fields other types, so its version is checked first.
	var m manifest
	err = json.Unmarshal(data, &m)
	if m.FormatVersion > formatVersion {
		return nil, fmt.Errorf("%s has format version %d, but this binary reads only up to version %d", path, m.FormatVersion, formatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if counts, _ := m.sumFiles(); m.FormatVersion < 1 || m.ShardCount < 1 || len(m.Files) != m.ShardCount || counts != m.Counts {
		return nil, fmt.Errorf("%s is damaged: format_version, shard_count or the totals do not match its %d files", path, len(m.Files))
	}
	if m.FormatVersion > 1 && m.ReconciliationLog == nil {
		return nil, fmt.Errorf("%s is damaged: reconciliation_log is missing", path)
	}
	return &m, nil
}
