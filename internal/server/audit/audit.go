// Package audit stores the administrative commands that a node has received.
//
// The records are local files, because a command must also be recorded by a
// site that cannot commit: a standby, a fenced site or one without a quorum.
//
// Invariants:
//   - A record is synced before Append returns nil, also on a full disk.
//   - No call waits for a write longer than timing.AuditWriteTimeout. The record is then stored once the disk works.
//   - If Append cannot store a record, ListRecords returns a gap record in its place.
//   - Each role has its own files of bounded size, and its own lock, so a caller can neither displace nor delay the records of another role.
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
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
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

// encodeLine puts the line break first, so that it also ends a line that a crash has torn.
func encodeLine(record *pb.AuditRecord) ([]byte, error) {
	encoded, err := json.Marshal(line{formatVersion, record})
	return append([]byte{'\n'}, encoded...), err
}

// Log is a directory of records. It is safe for concurrent use.
type Log struct {
	directory    string
	maxFileBytes int64
	syncFile     func(*os.File) error
	timeout      time.Duration

	// mutex guards roles and each nextBatch. It is never held during I/O.
	mutex sync.Mutex
	roles map[string]*roleLog
}

// roleLog is the part of a Log that belongs to one role.
type roleLog struct {
	currentPath, previousPath string
	// fileLock has an element while the reserve is used or a file is written.
	fileLock chan struct{}
	reserve  reserve
	// hasFailedAppend means that the current file may have lines after keptBytes, which the next append repeats from the reserve.
	hasFailedAppend bool
	keptBytes       int64
	// nextBatch is nil unless records wait for fileLock.
	nextBatch *batch
}

// NewLog returns the log in directory, which the first write creates.
func NewLog(directory string, maxFileBytes int64) *Log {
	return &Log{directory: directory, maxFileBytes: maxFileBytes, syncFile: (*os.File).Sync, timeout: timing.AuditWriteTimeout, roles: map[string]*roleLog{}}
}

func (l *Log) getRoleLog(role string) *roleLog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.roles[role] == nil {
		prefix := filepath.Join(l.directory, role)
		l.roles[role] = &roleLog{
			currentPath: prefix + ".jsonl", previousPath: prefix + ".previous.jsonl", reserve: reserve{path: prefix + ".reserve"},
			fileLock: make(chan struct{}, 1),
		}
	}
	return l.roles[role]
}

// ReserveSpace allocates the space in which role's records are stored while the disk is full.
func (l *Log) ReserveSpace(role string) error {
	files := l.getRoleLog(role)
	if err := files.lockFiles(l.timeout); err != nil {
		return err
	}
	defer func() { <-files.fileLock }()
	if err := fsutil.CreateDirectory(vfs.Default, l.directory); err != nil {
		return err
	}
	return files.reserve.allocate()
}

// Append stores record. One with a result replaces the earlier record with the same time.
func (l *Log) Append(record *pb.AuditRecord) error {
	encoded, err := encodeLine(record)
	if err != nil {
		return err
	}
	queued := &queuedRecord{record: record, encoded: encoded}
	next, err := l.enqueue(l.getRoleLog(record.Role), queued)
	if err != nil {
		return err
	}
	if err := next.waitForWrite(); err != nil {
		return err
	}
	return queued.err
}

func (r *roleLog) lockFiles(timeout time.Duration) error {
	select {
	case r.fileLock <- struct{}{}:
		return nil
	case <-time.After(timeout):
		return ErrDiskStalled
	}
}

func (l *Log) appendLines(files *roleLog, lines []byte) error {
	if err := fsutil.CreateDirectory(vfs.Default, l.directory); err != nil {
		return err
	}
	if files.hasFailedAppend {
		if err := os.Truncate(files.currentPath, files.keptBytes); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	files.keptBytes, files.hasFailedAppend = 0, false
	switch info, err := os.Stat(files.currentPath); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case info.Size() < l.maxFileBytes:
		files.keptBytes = info.Size()
	default:
		if err := os.Rename(files.currentPath, files.previousPath); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(files.currentPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	err = errors.Join(err, l.syncFile(file), file.Close(), fsutil.SyncDirectory(vfs.Default, l.directory))
	files.hasFailedAppend = err != nil
	return err
}

// ListRecords returns the newest limit records of each role, in ascending order of time.
func (l *Log) ListRecords(limit int) ([]*pb.AuditRecord, error) {
	entries, err := os.ReadDir(l.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		role, _, _ := strings.Cut(entry.Name(), ".")
		l.getRoleLog(role)
	}
	l.mutex.Lock()
	roles := maps.Clone(l.roles)
	l.mutex.Unlock()
	compareTimes := func(left, right *pb.AuditRecord) int { return cmp.Compare(left.UnixNs, right.UnixNs) }
	var selected []*pb.AuditRecord
	for _, files := range roles {
		recordsByTime, err := files.readRecords(l.timeout)
		if err != nil {
			return nil, err
		}
		records := slices.SortedFunc(maps.Values(recordsByTime), compareTimes)
		selected = append(selected, records[max(len(records)-limit, 0):]...)
	}
	slices.SortFunc(selected, compareTimes)
	return selected, nil
}

// readRecords reads the files in the order in which a record moves through them, so a concurrent move hides none.
func (r *roleLog) readRecords(timeout time.Duration) (map[int64]*pb.AuditRecord, error) {
	recordsByTime := map[int64]*pb.AuditRecord{}
	if err := r.lockFiles(timeout); err != nil {
		return nil, err
	}
	reserved, err := r.reserve.readLines()
	<-r.fileLock
	err = errors.Join(err, decodeLines(r.reserve.path, reserved, recordsByTime))
	for _, path := range []string{r.currentPath, r.previousPath} {
		if content, readErr := os.ReadFile(path); !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr, decodeLines(path, content, recordsByTime))
		}
	}
	return recordsByTime, err
}

func decodeLines(path string, content []byte, recordsByTime map[int64]*pb.AuditRecord) error {
	for encoded := range bytes.Lines(content) {
		decoded := line{AuditRecord: &pb.AuditRecord{}}
		switch isTorn := json.Unmarshal(encoded, &decoded) != nil; {
		case decoded.FormatVersion > formatVersion:
			return fmt.Errorf("%s has a record of format version %d, and this binary reads up to %d", path, decoded.FormatVersion, formatVersion)
		case !isTorn && recordsByTime[decoded.UnixNs].GetResult() == "":
			recordsByTime[decoded.UnixNs] = decoded.AuditRecord
		}
	}
	return nil
}
