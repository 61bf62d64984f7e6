// Package job makes work of many transactions finish whole or fail, and lets a later run resume it.
//
// A job divides its work into sequences of transactions. Each sequence has a Cursor: a
// row with its position, such as a row count or the last key that was processed.
//
// Invariants:
//   - A transaction moves its cursor, on the condition that the cursor is where the previous
//     one left it. So the stored position is exact, whatever a failover or a recovery has lost.
//   - The version of a job's header identifies its instance, and every transaction requires
//     that version. So a run writes nothing once its job has finished, or was discarded or lost.
//   - A job finishes only after the standby has all of its commits, and in a transaction
//     that checks every cursor. It succeeds only once the standby has that transaction too.
//   - A read that a job acts on without a commit is recorded. The job fails if a failover has lost the state that it read.
//   - A job's rows are system keys, and none remains after it has finished.
package job

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// RestoreName is the name of every restore. No other job starts while that one is unfinished,
// because a resumed restore cannot check the rows that it has loaded.
const RestoreName = kv.RestoreJobName

// errRemovalUnconfirmed reports a failure after the standby has confirmed all of a job's work.
var errRemovalUnconfirmed = errors.New("the removal of its job is not confirmed")

// ErrProgressLost reports that the stored progress is not what this run has committed.
var ErrProgressLost = errors.New("a failover has lost some of its commits or what it has read, or another command has changed its progress")

// Definition describes a job.
type Definition struct {
	// Name is the same for the runs that resume each other. It has no "/" and no braces.
	Name string `json:"name"`
	// Description tells an operator what an unfinished job is.
	Description string `json:"description"`
}

// Precondition decides in txn whether a job may run. unfinished is the stored job of the same name, or nil.
type Precondition func(txn *client.Txn, unfinished *Definition) error

// Job is one run of a job. It is safe for concurrent use.
type Job struct {
	target Target
	// header holds the description. The keys of the cursors start with its key and a slash.
	header    jobRow
	isResumed bool
	// start is the transaction that has written or read the header.
	start client.Result

	mutex   sync.Mutex
	cursors map[string]*Cursor
	// lastReads has the highest timestamp of RecordRead on each timeline.
	lastReads map[client.TimelineID]client.Timestamp
}

// Start creates a job, or resumes the unfinished one of the same name. precondition may be nil.
func Start(ctx context.Context, target Target, definition Definition, precondition Precondition) (*Job, error) {
	var job *Job
	result, err := target.DB.UpdateWithResult(ctx, func(txn *client.Txn) error {
		header, unfinished, err := findHeader(txn.GetMany, definition.Name)
		if err == nil && definition.Name != RestoreName {
			err = requireNoRestore(txn)
		}
		if err == nil && precondition != nil {
			err = precondition(txn, unfinished)
		}
		if err != nil {
			return err
		}
		job = &Job{target: target, header: header, cursors: map[string]*Cursor{}, lastReads: map[client.TimelineID]client.Timestamp{}}
		if job.isResumed = unfinished != nil; job.isResumed {
			return job.loadCursors(txn)
		}
		key, value := EncodeHeader(definition)
		job.header.key = key
		txn.Put(key, value)
		// A run of release 148423d may have created cursors after its job had ended.
		return deleteCursors(txn, job.header.key)
	})
	if err != nil {
		return nil, err
	}
	job.header.version, job.start = cmp.Or(job.header.version, result.CommitTimestamp), result
	return job, nil
}

// WaitForStartOnStandby returns once a failover leaves the job resumable, or at once while the lag limit is lifted.
func (j *Job) WaitForStartOnStandby(ctx context.Context) error {
	target := j.target
	target.SkipsSuspendedStandby = true
	return target.waitForStandby(ctx, j.start)
}

// EncodeHeader returns the row that makes definition an unfinished job without progress.
func EncodeHeader(definition Definition) (key, value []byte) {
	return []byte(kv.JobKeyPrefix + definition.Name), []byte(definition.Description)
}

func requireNoRestore(txn *client.Txn) error {
	restore, err := Find(txn.GetMany, RestoreName)
	if restore != nil {
		return fmt.Errorf("the deployment holds an unfinished restore of %s: finish it, or run `plimsoll job discard %s`", restore.Description, RestoreName)
	}
	return err
}

func (j *Job) loadCursors(txn *client.Txn) error {
	for row, err := range txn.Scan(getCursorRange(j.header.key)) {
		if err != nil {
			return err
		}
		if !bytes.HasPrefix(row.Value, []byte{formatVersion}) {
			return fmt.Errorf("the job progress in key %q does not have format version %d; a newer binary has written it", row.Key, formatVersion)
		}
		j.cursors[string(row.Key)] = &Cursor{db: j.target.DB, header: j.header, jobRow: jobRow{row.Key, row.Version}, value: row.Value}
	}
	return nil
}

// DB returns the client through which the job commits.
func (j *Job) DB() *client.Client { return j.target.DB }

// IsResumed reports whether an earlier run has started the job.
func (j *Job) IsResumed() bool { return j.isResumed }

// GetStartTimestamp returns the commit timestamp at which the job's first run began.
func (j *Job) GetStartTimestamp() client.Timestamp { return j.header.version }

// GetCondition returns what a write without a Cursor must require. It holds until the job ends.
func (j *Job) GetCondition() *pb.Condition {
	return &pb.Condition{Kind: pb.Condition_VERSION_EQUALS, Key: j.header.key, Version: uint64(j.header.version)}
}

// RecordRead makes Finish require that the deployment has kept the state at point.
func (j *Job) RecordRead(point client.ReadPoint) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.lastReads[point.Timeline] = max(j.lastReads[point.Timeline], point.Timestamp)
}

// checkReadsKept follows the confirmation of a commit on the timeline current, which covers the earlier reads there.
func (j *Job) checkReadsKept(ctx context.Context, current client.TimelineID) error {
	for timeline, timestamp := range j.lastReads {
		if timeline == current {
			continue
		}
		if err := j.target.waitForStandby(ctx, client.Result{Timeline: timeline, CommitTimestamp: timestamp}); err != nil {
			return err
		}
	}
	return nil
}

// Finish returns nil if every commit and recorded read of the job is in the history, and then removes the job. No commit may be in progress.
// verify, which may be nil, checks what the job has written without a cursor. It runs once no failover can lose that.
func (j *Job) Finish(ctx context.Context, verify func() error) error {
	var check, removal client.OneShot
	for _, transaction := range []*client.OneShot{&check, &removal} {
		j.header.requireUnchanged(transaction)
		for _, cursor := range j.cursors {
			cursor.requireUnchanged(transaction)
		}
	}
	result, err := j.target.DB.Commit(ctx, &check)
	if err != nil {
		return convertConditionFailure(err)
	}
	if err := j.target.waitForStandby(ctx, result); err != nil {
		return err
	}
	if err := j.checkReadsKept(ctx, result.Timeline); err != nil {
		return err
	}
	if verify != nil {
		if err := verify(); err != nil {
			return err
		}
	}
	removal.Delete(j.header.key)
	for _, cursor := range j.cursors {
		removal.Delete(cursor.key)
	}
	if result, err = j.target.DB.Commit(ctx, &removal); errors.Is(err, client.ErrConditionFailed) {
		return ErrProgressLost
	} else if err == nil {
		err = j.target.waitForStandby(ctx, result)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errRemovalUnconfirmed, err)
	}
	return nil
}

// DescribeFailure adds what to do next to the error of a started job, such as an "import". It returns nil for nil.
func DescribeFailure(jobKind string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errRemovalUnconfirmed):
		return fmt.Errorf("the %s has written everything, run it again only if `plimsoll job list` shows it: %w", jobKind, err)
	default:
		return fmt.Errorf("the %s is incomplete, run it again to resume it: %w; "+
			"if `plimsoll job list` lacks it, as after a failover that has lost its start, it starts over and does not keep later writes", jobKind, err)
	}
}

func convertConditionFailure(err error) error {
	if errors.Is(err, client.ErrConditionFailed) {
		return ErrProgressLost
	}
	return err
}
