package witnessserver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// The state file has a CRC-32C of the remainder and the format version, both as little-endian
// uint32, the deployment ID as a kv field, and the encoded wire.WitnessState.
const (
	stateFileName = "witness.state"
	// The last file that was found damaged. It is kept for inspection and never read.
	damagedFileName = "witness.state.damaged"
	// nodeIdentityFileName marks the data directory of a node.
	nodeIdentityFileName = "identity.json"

	formatVersion = version.V4
	checksumBytes = 4
	headerBytes   = checksumBytes + 4
)

var (
	crcTable   = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the checksum does not match")
)

// stateFile implements witness.Disk in a directory that the process has locked.
type stateFile struct{ directory, deploymentID string }

func (f stateFile) joinPath(name string) string { return filepath.Join(f.directory, name) }

// Write implements witness.Disk.
func (f stateFile) Write(state []byte) error {
	data := binary.LittleEndian.AppendUint32(make([]byte, checksumBytes), uint32(formatVersion))
	data = append(kv.AppendField(data, []byte(f.deploymentID)), state...)
	binary.LittleEndian.PutUint32(data, crc32.Checksum(data[checksumBytes:], crcTable))
	return fsutil.ReplaceFile(f.joinPath(stateFileName), data, 0o600)
}

// load returns the state of the last Write, or nil if there is none. A damaged file counts as an empty disk.
func (f stateFile) load(logger *slog.Logger) ([]byte, error) {
	if err := f.cleanDirectory(); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(f.joinPath(stateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	state, err := f.decode(data)
	if errors.Is(err, errDamaged) {
		logger.Error("the state of the witness is damaged; starting without it", "error", err, "moved_to", f.joinPath(damagedFileName))
		return nil, os.Rename(f.joinPath(stateFileName), f.joinPath(damagedFileName))
	}
	return state, err
}

// cleanDirectory removes the temporary files of interrupted writes. It syncs the directory, because a process
// that was killed after a rename leaves a state that this one would answer from, and that a power loss could undo.
func (f stateFile) cleanDirectory() error {
	entries, err := os.ReadDir(f.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Name() == nodeIdentityFileName {
			return errors.New("it belongs to a node; give witness.data_directory a directory of its own")
		}
		if strings.HasPrefix(entry.Name(), "."+stateFileName) {
			if err := os.Remove(f.joinPath(entry.Name())); err != nil {
				return err
			}
		}
	}
	return fsutil.SyncDirectory(vfs.Default, f.directory)
}

func (f stateFile) decode(data []byte) (state []byte, err error) {
	if len(data) < headerBytes || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[checksumBytes:], crcTable) {
		return nil, errDamaged
	}
	if found := version.Deployment(binary.LittleEndian.Uint32(data[checksumBytes:])); found != formatVersion {
		return nil, fmt.Errorf("its format version is %d, and this binary supports version %d", found, formatVersion)
	}
	deploymentID, state, ok := kv.CutField(data[headerBytes:])
	if !ok {
		return nil, errDamaged
	}
	if string(deploymentID) != f.deploymentID {
		return nil, fmt.Errorf("it belongs to deployment %q, not %q", deploymentID, f.deploymentID)
	}
	return state, nil
}
