// Package audit stores the administrative commands that a node has received.
//
// The records are local files, because a command must also be recorded by a
// site that cannot commit: a standby, a fenced site or one without a quorum.
//
// Invariants:
//   - A record is synced before Append returns.
//   - Each role has its own two files of bounded size, and its own lock, so a caller can neither displace nor delay the records of another role.
package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

const (
	formatVersion = 1
	// MaxFileBytes is the size at which a node rotates a file. That is over 10,000 typical commands.
	MaxFileBytes = 8 << 20
)

// line is the stored form of a record.
type line struct {
	FormatVersion int `json:"format_version"`
	*pb.AuditRecord
}

// Log is a directory of records. It is safe for concurrent use.
type Log struct {
	directory    string
	maxFileBytes int64

	mutex       sync.Mutex
	roleMutexes map[string]*sync.Mutex
}

// NewLog returns the log in directory, which the first Append creates.
func NewLog(directory string, maxFileBytes int64) *Log {
	return &Log{directory: directory, maxFileBytes: maxFileBytes, roleMutexes: map[string]*sync.Mutex{}}
}

// getRoleMutex returns the lock for appends to the files of role.
func (l *Log) getRoleMutex(role string) *sync.Mutex {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.roleMutexes[role] == nil {
		l.roleMutexes[role] = &sync.Mutex{}
	}
	return l.roleMutexes[role]
}

func (l *Log) getPaths(role string) (current, previous string) {
	return filepath.Join(l.directory, role+".jsonl"), filepath.Join(l.directory, role+".previous.jsonl")
}

// Append stores record. One with a result replaces the earlier record with the same time.
func (l *Log) Append(record *pb.AuditRecord) error {
	encoded, err := json.Marshal(line{formatVersion, record})
	if err != nil {
		return err
	}
	mutex := l.getRoleMutex(record.Role)
	mutex.Lock()
	defer mutex.Unlock()
	if err := fsutil.CreateDirectory(vfs.Default, l.directory); err != nil {
		return err
	}
	path, previousPath := l.getPaths(record.Role)
	if info, err := os.Stat(path); err == nil && info.Size() >= l.maxFileBytes {
		if err := os.Rename(path, previousPath); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	// The line break comes first, so that it also ends a line that a crash has torn.
	_, err = fmt.Fprintf(file, "\n%s", encoded)
	return errors.Join(err, file.Sync(), file.Close(), fsutil.SyncDirectory(vfs.Default, l.directory))
}

// ListRecords returns the newest limit records of each role, in ascending order of time.
func (l *Log) ListRecords(limit int) ([]*pb.AuditRecord, error) {
	files, err := os.ReadDir(l.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	roles := map[string]bool{}
	for _, file := range files {
		role, _, _ := strings.Cut(file.Name(), ".")
		roles[role] = true
	}
	compareTimes := func(left, right *pb.AuditRecord) int { return cmp.Compare(left.UnixNs, right.UnixNs) }
	var selected []*pb.AuditRecord
	for role := range roles {
		recordsByTime := map[int64]*pb.AuditRecord{}
		// In this order, a concurrent rotation hides no record that it keeps.
		currentPath, previousPath := l.getPaths(role)
		for _, path := range []string{currentPath, previousPath} {
			if err := readRecords(path, recordsByTime); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
		records := slices.SortedFunc(maps.Values(recordsByTime), compareTimes)
		selected = append(selected, records[max(len(records)-limit, 0):]...)
	}
	slices.SortFunc(selected, compareTimes)
	return selected, nil
}

func readRecords(path string, recordsByTime map[int64]*pb.AuditRecord) error {
	content, err := os.ReadFile(path)
	for encoded := range bytes.Lines(content) {
		decoded := line{AuditRecord: &pb.AuditRecord{}}
		switch isTorn := json.Unmarshal(encoded, &decoded) != nil; {
		case decoded.FormatVersion > formatVersion:
			return fmt.Errorf("%s has a record of format version %d, and this binary reads up to %d", path, decoded.FormatVersion, formatVersion)
		case !isTorn && recordsByTime[decoded.UnixNs].GetResult() == "":
			recordsByTime[decoded.UnixNs] = decoded.AuditRecord
		}
	}
	return err
}
