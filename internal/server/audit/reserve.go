package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

const (
	// GapCommand is AuditRecord.command of a record that stands for lost ones. No method or reported command has this name.
	GapCommand = "GAP"

	// reserveRecordBytes is about 200 typical commands with their results. A gap record starts at this offset.
	reserveRecordBytes = 124 << 10
	reserveFileBytes   = 128 << 10
	reservePadding     = " "
)

// reserve keeps the lines that could not be appended, until an append works again. Its file is
// allocated beforehand and overwritten in place, which needs no free space unless the file system copies on write.
type reserve struct {
	path string
	// unstoredGap is the line of a gap record that the file did not take.
	unstoredGap []byte
}

func (r *reserve) allocate() error {
	if err := fsutil.CreateFile(r.path, newEmptyReserve(), 0o600); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func newEmptyReserve() []byte { return bytes.Repeat([]byte(reservePadding), reserveFileBytes) }

func (r *reserve) readLines() ([]byte, error) {
	content, err := os.ReadFile(r.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return append(bytes.TrimRight(content, reservePadding), r.unstoredGap...), err
}

// add stores the line of a record whose append has failed with cause. If it cannot, it records a gap and returns cause.
func (r *reserve) add(record *pb.AuditRecord, encoded []byte, cause error) error {
	lines, err := r.readLines()
	if hasGap := len(lines) > reserveRecordBytes || r.unstoredGap != nil; hasGap {
		return cause
	}
	if fits := err == nil && len(lines)+len(encoded) <= reserveRecordBytes; fits && r.writeAt(encoded, len(lines)) == nil {
		return nil
	}
	gap, err := encodeGap(record, cause)
	if err == nil && r.writeAt(gap, reserveRecordBytes) != nil {
		r.unstoredGap = gap
	}
	return errors.Join(cause, err)
}

// encodeGap returns the line of a gap record that starts with record.
func encodeGap(record *pb.AuditRecord, cause error) ([]byte, error) {
	return encodeLine(&pb.AuditRecord{
		UnixNs: time.Now().UnixNano(), NodeId: record.NodeId, Role: record.Role, Command: GapCommand,
		Result: fmt.Sprintf("failed: until the next record of the role %s, its commands are only in the node's log: %.200v", record.Role, cause),
	})
}

func (r *reserve) clear() error {
	r.unstoredGap = nil
	// A node that started on a full disk has no file yet.
	if err := r.allocate(); err != nil {
		return err
	}
	return r.writeAt(newEmptyReserve(), 0)
}

func (r *reserve) writeAt(data []byte, offset int) error {
	file, err := os.OpenFile(r.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(offset))
	return errors.Join(err, file.Sync(), file.Close())
}
