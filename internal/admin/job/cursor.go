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
	db  *client.Client
	key []byte
	// value is nil before the first commit.
	value []byte
}

// OpenCursor returns the job's cursor number index on shard. Its row is on
// that shard, so a transaction on the shard's keys needs no two-phase commit.
func (j *Job) OpenCursor(shard, index int) *Cursor {
	tag := []byte("0")
	for candidate := int64(1); j.DB().ShardOfKey(tag) != shard; candidate++ {
		tag = strconv.AppendInt(tag[:0], candidate, 10)
	}
	key := fmt.Sprintf("%s/{%s}%d", j.headerKey, tag, index)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.cursors[key] == nil {
		j.cursors[key] = &Cursor{db: j.DB(), key: []byte(key)}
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

// Commit adds a move of the cursor to transaction, and commits that. position must differ from all earlier ones.
func (c *Cursor) Commit(ctx context.Context, transaction *client.OneShot, position []byte) error {
	value := append([]byte{formatVersion}, position...)
	c.requireUnmoved(transaction)
	transaction.Put(c.key, value)
	_, err := c.db.Commit(ctx, transaction)
	for attempt := 1; attempt < maxThrottledAttempts && errors.Is(err, client.ErrThrottled) && ctx.Err() == nil; attempt++ {
		_, err = c.db.Commit(ctx, transaction)
	}
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure && bytes.Equal(failure.Key, c.key) {
		return convertConditionFailure(err)
	}
	if err == nil {
		c.value = value
	}
	return err
}

func (c *Cursor) requireUnmoved(transaction *client.OneShot) {
	if c.value == nil {
		transaction.RequireAbsent(c.key)
	} else {
		transaction.RequireValue(c.key, c.value)
	}
}
