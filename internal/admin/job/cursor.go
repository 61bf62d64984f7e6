package job

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/jinhai-freight/plimsoll/client"
)

// formatVersion is the first byte of a cursor's value. The position follows.
const formatVersion = 1

// maxThrottledAttempts multiplies the client's retry timeout. A job writes as fast as
// the deployment allows for hours, so it must outlast a long checkpoint or standby outage.
const maxThrottledAttempts = 10

// Cursor is the position of one sequence of transactions. It is not safe for concurrent use.
type Cursor struct {
	db     *client.Client
	header jobRow
	jobRow
	// value is nil before the first commit.
	value []byte
}

// jobRow is a row of a job as this run knows it. Its version is zero while the row is absent.
type jobRow struct {
	key     []byte
	version client.Timestamp
}

func (row jobRow) requireUnchanged(transaction *client.OneShot) {
	transaction.RequireVersion(row.key, row.version)
}

// OpenCursor returns the job's cursor number index on shard. Its row is on
// that shard, so it survives a recovery of the shard exactly if the transaction's keys there do.
func (j *Job) OpenCursor(shard, index int) *Cursor {
	tag := []byte("0")
	for candidate := int64(1); j.DB().ShardOfKey(tag) != shard; candidate++ {
		tag = strconv.AppendInt(tag[:0], candidate, 10)
	}
	key := fmt.Sprintf("%s/{%s}%d", j.header.key, tag, index)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.cursors[key] == nil {
		j.cursors[key] = &Cursor{db: j.DB(), header: j.header, jobRow: jobRow{key: []byte(key)}}
	}
	return j.cursors[key]
}

// SetClient makes the cursor commit through db, another client of the job's deployment.
func (c *Cursor) SetClient(db *client.Client) { c.db = db }

// Position returns the position of the last commit, of this run or an earlier one. It is nil if there is none.
func (c *Cursor) Position() []byte {
	if c.value == nil {
		return nil
	}
	return c.value[1:]
}

// GetLastTimestamp returns the timestamp of the cursor's last commit, or that of the job's start if there is none.
func (c *Cursor) GetLastTimestamp() client.Timestamp { return max(c.version, c.header.version) }

// Commit adds a move of the cursor to transaction, and commits that. It returns ErrProgressLost,
// and writes nothing, if the job has ended or the cursor has changed since this run last wrote it.
func (c *Cursor) Commit(ctx context.Context, transaction *client.OneShot, position []byte) error {
	value := append([]byte{formatVersion}, position...)
	c.header.requireUnchanged(transaction)
	c.requireUnchanged(transaction)
	transaction.Put(c.key, value)
	err := c.commitValue(ctx, value, func() (client.Result, error) { return c.db.Commit(ctx, transaction) })
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure && (bytes.Equal(failure.Key, c.key) || bytes.Equal(failure.Key, c.header.key)) {
		return convertConditionFailure(err)
	}
	return err
}

// Update is Commit for a transaction whose writes depend on its reads. It may run build repeatedly, as client.Client.Update does.
func (c *Cursor) Update(ctx context.Context, build func(*client.Txn) error, position []byte) error {
	value := append([]byte{formatVersion}, position...)
	return c.commitValue(ctx, value, func() (client.Result, error) {
		return c.db.UpdateWithResult(ctx, func(txn *client.Txn) error {
			rows, err := txn.GetMany([][]byte{c.key, c.header.key})
			if err != nil {
				return err
			} else if rows[0].Version != c.version || rows[1].Version != c.header.version {
				return ErrProgressLost
			}
			txn.Put(c.key, value)
			return build(txn)
		})
	})
}

// commitValue runs commit, which writes value to the cursor's row.
func (c *Cursor) commitValue(ctx context.Context, value []byte, commit func() (client.Result, error)) error {
	result, err := commit()
	for attempt := 1; attempt < maxThrottledAttempts && errors.Is(err, client.ErrThrottled) && ctx.Err() == nil; attempt++ {
		result, err = commit()
	}
	if err == nil {
		c.value, c.version = value, result.CommitTimestamp
	}
	return err
}
