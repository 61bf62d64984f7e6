// Package backup copies a deployment to an object store, and loads it into an empty
// deployment. It uses only the public API.
//
// A Snapshot is the rows at one timestamp: record files for each shard and for the
// reconciliation log, and a manifest with their checksums. The manifest is written last, after
// the files are durable, so a directory with a manifest is complete. An Archive is a continuous
// backup: snapshots, called bases, and the log of all commits since the oldest. A State is
// what either holds at one position. A restore checks every row before it writes it.
package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

const (
	formatVersion = 3
	manifestName  = "manifest.json"
)

// Summary describes a backup as a whole.
type Summary struct {
	FormatVersion int               `json:"format_version"`
	DeploymentID  string            `json:"deployment_id"`
	Timeline      client.TimelineID `json:"timeline,string"`
	Timestamp     client.Timestamp  `json:"timestamp,string"`
	// SnapshotTime is the approximate wall-clock time of Timestamp. For a base, it is an upper bound on the log's times.
	SnapshotTime time.Time `json:"snapshot_time"`
	ShardCount   int       `json:"shard_count"`
	bulk.Counts
	CompressedBytes int64 `json:"compressed_bytes"`
}

func (s Summary) getPosition() changelog.Position {
	return changelog.Position{Timeline: s.Timeline, Timestamp: s.Timestamp, Time: s.SnapshotTime}
}

// LogStart says where an archive's log continues a base.
type LogStart struct {
	Chain uint64 `json:"chain"`
	// No segment below Sequence has a commit that the base lacks.
	Sequence uint64 `json:"sequence"`
}

// manifest is the contents of manifest.json.
type manifest struct {
	Summary
	LogStart LogStart `json:"log_start,omitzero"`
	// LogDigest is that of the segment before LogStart. SHA256 omits it, because 148423d must reach the same checksum.
	LogDigest string `json:"log_digest,omitempty"`
	// HasImages makes Files the parts of images of tables. Their Counts have only bytes.
	HasImages bool `json:"tables,omitempty"`
	// Files is ordered by shard and key. An empty shard may have none.
	Files               []dataFile `json:"files"`
	ReconciliationFiles []dataFile `json:"reconciliation_files,omitempty"`
	// ReconciliationLog exists only in format version 2.
	ReconciliationLog *dataFile `json:"reconciliation_log,omitempty"`
	// Catalog is the value of the catalog row, from catalogFormatVersion.
	Catalog []byte `json:"catalog,omitempty"`
	// SHA256 covers the compact encoding of the other fields, since format version 3.
	SHA256 string `json:"sha256,omitempty"`
}

// dataFile describes a file with rows of one shard, or of the reconciliation log.
type dataFile struct {
	Name  string `json:"name"`
	Shard int    `json:"shard"`
	recordfile.Bounds
	bulk.Counts
	CompressedBytes int64 `json:"compressed_bytes"`
	// SHA256 is the Checksum of a record file, or that of all of a stream file.
	SHA256 string `json:"sha256"`
}

func (m *manifest) getLogLink() changelog.BaseLink {
	return changelog.BaseLink{DeploymentID: m.DeploymentID, Chain: m.LogStart.Chain, Sequence: m.LogStart.Sequence, PreviousDigest: m.LogDigest}
}

func sumFiles(files []dataFile) (counts bulk.Counts, compressedBytes int64) {
	for _, file := range files {
		counts = counts.Add(file.Counts)
		compressedBytes += file.CompressedBytes
	}
	return counts, compressedBytes
}

func (m manifest) computeChecksum() string {
	m.SHA256, m.LogDigest = "", ""
	data, _ := json.Marshal(m) // Every field has an encoding.
	return fmt.Sprintf("%x", sha256.Sum256(data))
}

func (s *Snapshot) writeManifest(ctx context.Context) error {
	s.SHA256 = s.computeChecksum()
	data, err := json.MarshalIndent(s.manifest, "", "  ")
	if err != nil {
		return err
	}
	return s.store.Create(ctx, manifestName, append(data, '\n'))
}

// openSnapshot reads a manifest. The error matches fs.ErrNotExist if store has none.
func openSnapshot(ctx context.Context, store objectstore.Store) (*Snapshot, error) {
	data, err := io.ReadAll(objectstore.NewReader(ctx, store, manifestName))
	if err != nil {
		return nil, err
	}
	// A newer format may give the other fields other types, so its version is checked first.
	s, path := &Snapshot{store: store}, store.Join(manifestName)
	err = json.Unmarshal(data, &s.manifest)
	if s.FormatVersion > imageFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, but this binary reads only up to version %d", path, s.FormatVersion, imageFormatVersion)
	}
	if err = cmp.Or(err, s.validate()); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if s.hasStreamFiles() {
		s.nameStreamFiles()
	}
	return s, nil
}

func (m *manifest) validate() error {
	switch counts, _ := sumFiles(m.Files); {
	case m.FormatVersion < 1 || m.ShardCount < 1 || m.hasStreamFiles() && len(m.Files) != m.ShardCount || counts != m.Counts:
		return fmt.Errorf("format_version, shard_count or the totals do not match its %d files", len(m.Files))
	case m.FormatVersion == 2 && m.ReconciliationLog == nil:
		return errors.New("reconciliation_log is missing")
	case !m.hasStreamFiles() && m.SHA256 != m.computeChecksum():
		return errors.New("sha256 does not match the other fields")
	}
	return nil
}
