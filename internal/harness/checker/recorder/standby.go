package recorder

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

// standbyReader reads the groups that are arriving on the standby, because a
// partial or reordered transaction shows only there.
type standbyReader struct {
	recorder *Recorder
	// frontier is the newest group of which a write has been observed.
	frontier int
}

func (s *standbyReader) readFrontier(ctx context.Context) error {
	r := s.recorder
	groupCount := r.countGroups()
	// The random groups get past those whose writes all failed, and catch up with a jump of the cut.
	groups := []int{rand.IntN(s.frontier + 1), s.frontier, min(s.frontier+1, groupCount-1), s.frontier + rand.IntN(groupCount-s.frontier)}
	slices.Sort(groups)
	var objects []checker.Object
	for _, group := range slices.Compact(groups) {
		if group == s.frontier {
			objects = append(objects, listObjects(group, objectCount)...)
		} else {
			objects = append(objects, listObjects(group, oneShardQueue+1)...)
		}
	}
	start := r.getTime()
	reads, point, err := r.viewObjects(ctx, r.database.ViewStandby, objects)
	if err != nil {
		return err
	}
	r.addRead(start, checker.Operation{Timeline: uint64(point.Timeline), IsStandby: true, Reads: reads})
	for _, read := range reads {
		if len(read.Writers) > 0 {
			s.frontier = max(s.frontier, read.Object.Group)
		}
	}
	return nil
}
