package tiers

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	deployment "github.com/jinhai-freight/plimsoll/internal/base/version"
)

// Manifest is the stored form of a Version. The zero value has no rows.
type Manifest struct {
	// Sequence counts the batches.
	Sequence   uint64          `json:"sequence"`
	Tables     []TableInfo     `json:"tables"`
	Partitions []PartitionInfo `json:"partitions"`
}

// TableInfo describes a table.
type TableInfo struct {
	Number uint64 `json:"number"`
	// Sequence is that of the newest batch whose entries the table may have.
	Sequence      uint64 `json:"sequence"`
	FileBytes     int64  `json:"file_bytes"`
	BlockBytes    int64  `json:"block_bytes"`
	EntryCount    int64  `json:"entries"`
	DeletionCount int64  `json:"deletions,omitempty"`
	// DeletedBytes is the size of the runs that partitions have dropped because of deletions. It is stored from deployment version 6.
	DeletedBytes int64 `json:"deleted_bytes,omitempty"`
	// IsSeed gives every entry the version kv.SeedTimestamp. It needs deployment version 6.
	IsSeed bool `json:"seed,omitempty"`
	// HasNoAdds is a hint for lookups.
	HasNoAdds bool `json:"no_adds,omitempty"`
}

// PartitionInfo describes a partition, which ends where the next one starts.
type PartitionInfo struct {
	Start []byte `json:"start"`
	// Runs has the number of each run's table, and the run's size in bytes.
	Runs [][2]uint64 `json:"runs"`
}

// GetManifest returns the stored form of version.
func (version *Version) GetManifest() Manifest {
	manifest := Manifest{Sequence: version.sequence}
	for _, f := range version.files {
		info := f.TableInfo
		if version.tree.environment.Gate.Allows(deployment.V6) {
			info.DeletedBytes = f.deletedBytes.Load()
		}
		manifest.Tables = append(manifest.Tables, info)
	}
	for _, p := range version.partitions {
		info := PartitionInfo{Start: p.Start}
		for _, r := range p.runs {
			info.Runs = append(info.Runs, [2]uint64{r.Number, uint64(r.byteCount)})
		}
		manifest.Partitions = append(manifest.Partitions, info)
	}
	return manifest
}

// decodeManifest takes tables from files, and adds those that are not there.
func (tree *Tree) decodeManifest(manifest Manifest, files map[uint64]*file) (layout, error) {
	for _, info := range manifest.Tables {
		if files[info.Number] == nil {
			files[info.Number] = tree.openFile(info)
		}
	}
	if len(manifest.Partitions) == 0 {
		manifest.Partitions = []PartitionInfo{{}}
	}
	decoded := layout{sequence: manifest.Sequence}
	for index, info := range manifest.Partitions {
		p := newPartition(kv.Range{Start: info.Start})
		if index+1 < len(manifest.Partitions) {
			p.End = manifest.Partitions[index+1].Start
		}
		for _, stored := range info.Runs {
			if files[stored[0]] == nil {
				return layout{}, fmt.Errorf("partition %d lists table %d, which the manifest does not describe", index, stored[0])
			}
			p.runs = append(p.runs, newRun(files[stored[0]], int64(stored[1])))
		}
		decoded.partitions = append(decoded.partitions, p)
	}
	return decoded, nil
}
