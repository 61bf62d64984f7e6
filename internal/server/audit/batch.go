package audit

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// maxOverdueRecordCount bounds a batch whose callers no longer wait for it.
const maxOverdueRecordCount = 1024

// ErrDiskStalled reports that the disk has not completed a write within timing.AuditWriteTimeout.
var ErrDiskStalled = errors.New("the disk of the audit log does not complete its writes")

// batch has the records of one role that wait for the same write.
type batch struct {
	records []*queuedRecord
	// deadline is when callers stop waiting. The write continues.
	deadline time.Time
	// hasGap means that the last of records stands for those that exceeded maxOverdueRecordCount.
	hasGap bool
	// done is closed when every record has its result.
	done chan struct{}
}

type queuedRecord struct {
	// record is the caller's, so only its node and role may be read.
	record  *pb.AuditRecord
	encoded []byte
	err     error
}

// enqueue adds queued to the role's next write, and returns that batch.
func (l *Log) enqueue(files *roleLog, queued *queuedRecord) (*batch, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if files.nextBatch == nil {
		files.nextBatch = &batch{deadline: time.Now().Add(l.timeout), done: make(chan struct{})}
		go l.writeNextBatch(files)
	}
	next := files.nextBatch
	if len(next.records) < maxOverdueRecordCount || time.Now().Before(next.deadline) {
		next.records = append(next.records, queued)
		return next, nil
	}
	if !next.hasGap {
		gap, err := encodeGap(queued.record, ErrDiskStalled)
		if err != nil {
			return nil, err
		}
		next.records, next.hasGap = append(next.records, &queuedRecord{record: queued.record, encoded: gap}), true
	}
	return nil, ErrDiskStalled
}

func (b *batch) waitForWrite() error {
	select {
	case <-b.done:
		return nil
	case <-time.After(time.Until(b.deadline)):
		return fmt.Errorf("%w, and the record is stored when it does", ErrDiskStalled)
	}
}

func (l *Log) writeNextBatch(files *roleLog) {
	files.fileLock <- struct{}{}
	defer func() { <-files.fileLock }()
	l.mutex.Lock()
	current := files.nextBatch
	files.nextBatch = nil
	l.mutex.Unlock()
	defer close(current.done)

	reserved, readErr := files.reserve.readLines()
	lines := slices.Clone(reserved)
	for _, queued := range current.records {
		lines = append(lines, queued.encoded...)
	}
	if err := l.appendLines(files, lines); err != nil {
		for _, queued := range current.records {
			queued.err = files.reserve.add(queued.record, queued.encoded, err)
		}
	} else if readErr == nil && len(reserved) > 0 {
		// After a failure, the lines are appended again, and ListRecords merges the copies.
		_ = files.reserve.clear()
	}
}
