package job

import (
	"context"

	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// FindLaterWrite describes a client's commit after the last one of a resumed job, or why there may be one. It returns "" if there is none.
// It is for a job that cannot leave single rows alone, and must precede this run's commits.
func (j *Job) FindLaterWrite(ctx context.Context) (string, error) {
	if !j.isResumed {
		return "", nil
	}
	last := j.header.version
	for _, cursor := range j.cursors {
		last = max(last, cursor.version)
	}
	return adminclient.FindClientCommit(ctx, j.DB(), last, "the interruption", kv.JobKeyPrefix)
}
