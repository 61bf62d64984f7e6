// Package job makes work of many transactions finish whole or fail, and lets a later run resume it.
//
// A job divides its work into sequences of transactions. Each sequence has a Cursor: a
// row with its position, such as a row count or the last key that was processed.
//
// Invariants:
//   - A transaction moves its cursor, on the condition that the cursor is where the previous
//     one left it. So the stored position is exact, whatever a failover or a recovery has lost.
//   - A job finishes only after the standby has all of its commits, and in a transaction
//     that checks every cursor.
//   - A job's rows are system keys, and none remains after it has finished.
package job

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/jinhai-freight/plimsoll/client"
)

// ErrProgressLost reports that the stored progress is not what this run has committed.
var ErrProgressLost = errors.New("a failover has lost some of its commits, or another command has changed its progress")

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
	// headerKey holds the description. The keys of the cursors start with it and a slash.
	headerKey []byte

	mutex   sync.Mutex
	cursors map[string]*Cursor
}

// Start creates a job, or resumes the unfinished one of the same name. precondition may be nil.
func Start(ctx context.Context, target Target, definition Definition, precondition Precondition) (*Job, error) {
	var job *Job
	newHeaderKey := []byte(target.chooseKeyPrefix(ctx) + definition.Name)
	err := target.DB.Update(ctx, func(txn *client.Txn) error {
		headerKey, unfinished, err := findHeader(txn.GetMany, definition.Name)
		if err == nil && precondition != nil {
			err = precondition(txn, unfinished)
		}
		if err != nil {
			return err
		}
		job = &Job{target: target, headerKey: headerKey, cursors: map[string]*Cursor{}}
		if unfinished != nil {
			return job.loadCursors(txn)
		}
		job.headerKey = newHeaderKey
		txn.Put(newHeaderKey, []byte(definition.Description))
		// A run whose job was discarded may have created cursors afterwards.
		return deleteCursors(txn, newHeaderKey)
	})
	return job, err
}

func (j *Job) loadCursors(txn *client.Txn) error {
	for row, err := range txn.Scan(getCursorRange(j.headerKey)) {
		if err != nil {
			return err
		}
		if !bytes.HasPrefix(row.Value, []byte{formatVersion}) {
			return fmt.Errorf("the job progress in key %q does not have format version %d; a newer binary has written it", row.Key, formatVersion)
		}
		j.cursors[string(row.Key)] = &Cursor{db: j.target.DB, key: row.Key, value: row.Value}
	}
	return nil
}

// DB returns the client through which the job commits.
func (j *Job) DB() *client.Client { return j.target.DB }

// Finish returns nil if every commit of the job is present, and then removes the job. No commit may be in progress.
// verify, which may be nil, checks what the job has written without a cursor. It runs once no failover can lose that.
func (j *Job) Finish(ctx context.Context, verify func() error) error {
	var check, removal client.OneShot
	for _, transaction := range []*client.OneShot{&check, &removal} {
		transaction.RequirePresent(j.headerKey)
		for _, cursor := range j.cursors {
			cursor.requireUnmoved(transaction)
		}
	}
	result, err := j.target.DB.Commit(ctx, &check)
	if err != nil {
		return convertConditionFailure(err)
	}
	if err := j.target.waitForStandby(ctx, result); err != nil {
		return err
	}
	if verify != nil {
		if err := verify(); err != nil {
			return err
		}
	}
	removal.Delete(j.headerKey)
	for _, cursor := range j.cursors {
		removal.Delete(cursor.key)
	}
	_, err = j.target.DB.Commit(ctx, &removal)
	return convertConditionFailure(err)
}

func convertConditionFailure(err error) error {
	if errors.Is(err, client.ErrConditionFailed) {
		return ErrProgressLost
	}
	return err
}
