package diskbase

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

const (
	// formatVersion covers every file and the row encoding of a shard directory.
	formatVersion = 2
	// levelsFormatVersion has no tiers and no pins.
	levelsFormatVersion = 1

	stateName     = "STATE"
	nextStateName = "STATE.next"
	nextPinName   = "pin" + temporaryExtension
	rowsName      = "rows"

	metaExtension      = ".meta"
	keyListExtension   = ".keys"
	pinExtension       = ".pin"
	temporaryExtension = ".tmp"

	// maxInlineMetaBytes bounds the values that are rewritten with every state file.
	maxInlineMetaBytes = 4 << 10
	checksumBytes      = 4
)

// state is everything about a base except its rows. It is immutable once
// committed. On disk it is JSON followed by a CRC-32C.
type state struct {
	FormatVersion int          `json:"format_version"`
	Timestamp     kv.Timestamp `json:"timestamp"`
	// NextNumber is above every number in the name of a committed file.
	NextNumber uint64 `json:"next_number"`
	// RowsSequence is the value of the marker row that belongs to this state, or zero if it has no rows in the levels.
	RowsSequence uint64 `json:"rows_sequence"`
	// LevelsStart is the key below which the rows of the levels have moved to the tiers.
	LevelsStart []byte         `json:"levels_start,omitempty"`
	Tiers       tiers.Manifest `json:"tiers,omitzero"`
	// Meta is ascending by key.
	Meta []metaEntry `json:"meta"`
	// The KeyListCount lists with numbers from FirstKeyList cover every change
	// above HistoryStart. Their names are not stored, since there are thousands.
	HistoryStart kv.Timestamp `json:"history_start"`
	FirstKeyList uint64       `json:"first_key_list"`
	KeyListCount int          `json:"key_list_count"`

	keyLists []keyListFile
	// migrationStepCount starts at zero when the base is opened.
	migrationStepCount int
}

func (s *state) hasLevels() bool { return s.RowsSequence > 0 }

// metaEntry holds a small value, or names the file of a large one.
type metaEntry struct {
	Key      []byte `json:"key"`
	Value    []byte `json:"value,omitempty"`
	File     string `json:"file,omitempty"`
	Checksum uint32 `json:"checksum,omitempty"`
}

func (s *state) clone() *state {
	next := *s
	next.Meta, next.keyLists = slices.Clone(s.Meta), slices.Clone(s.keyLists)
	return &next
}

func (s *state) allocateNumber() uint64 {
	s.NextNumber++
	return s.NextNumber - 1
}

func (s *state) usesMetaFile(name string) bool {
	return slices.ContainsFunc(s.Meta, func(entry metaEntry) bool { return entry.File == name })
}

func (s *state) encode() ([]byte, error) {
	data, err := json.Marshal(s)
	return binary.LittleEndian.AppendUint32(data, computeChecksum(data)), err
}

func readState(fs vfs.FS, name string) (*state, error) {
	data, err := readFile(fs, name)
	if err != nil {
		return nil, err
	}
	length := len(data) - checksumBytes
	if length < 0 || computeChecksum(data[:length]) != binary.LittleEndian.Uint32(data[length:]) {
		return nil, fmt.Errorf("%s is corrupt: checksum mismatch", name)
	}
	s := new(state)
	err = json.Unmarshal(data[:length], s)
	if s.FormatVersion > formatVersion {
		return nil, fmt.Errorf("%s has format version %d, but this binary supports at most %d", name, s.FormatVersion, formatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", name, err)
	}
	return s, nil
}
