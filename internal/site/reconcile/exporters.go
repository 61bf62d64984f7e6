package reconcile

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A primary whose disks or memory are reverted unnoticed continues its timeline without commits that the standby has received.
// If the standby is promoted before the sites meet, nothing compares their histories above the fork. Their exports do:
// a primary that has lost nothing exports every commit that its standby does. So a chunk records whether only the standby has.

// isStandbyChunk reports whether the row of the log with key and value is a chunk that a standby has exported.
func isStandbyChunk(key, value []byte) bool {
	chunk, err := decodeChunk(&pb.Row{Key: key, Value: value})
	return err == nil && chunk.FromStandby
}

// clearExporters returns batches without LostBatch.FromStandby and FollowsNoGap, for a deployment whose nodes may not know them.
func clearExporters(batches []*wire.LostBatch) []*wire.LostBatch {
	cleared := slices.Clone(batches)
	for index, lost := range batches {
		if lost.FromStandby || lost.FollowsNoGap {
			cleared[index] = lost.CloneVT()
			cleared[index].FromStandby, cleared[index].FollowsNoGap = false, false
		}
	}
	return cleared
}

// dropMergedStandbyChunks removes from s.rows the standby's chunks among rows that the log already has, and then calls done.
// After an error or a partial response, the next commit fails a condition and repeats the search.
func (c *Collector) dropMergedStandbyChunks(s *source, rows []*pb.Mutation, done func()) {
	var chunks []*pb.Mutation
	var keys [][]byte
	for _, row := range rows {
		if isStandbyChunk(row.Key, row.Value) {
			chunks, keys = append(chunks, row), append(keys, row.Key)
		}
	}
	if len(chunks) == 0 {
		done()
		return
	}
	c.callGateway(&s.task, &pb.Request{Get: &pb.GetRequest{Keys: keys, ReadPoint: c.newReadPoint()}}, func(response *pb.Response) {
		isMerged := map[*pb.Mutation]bool{}
		for index, value := range response.GetGet().GetValues() {
			isMerged[chunks[index]] = value.Version != 0
		}
		s.rows = slices.DeleteFunc(slices.Clone(s.rows), func(row *pb.Mutation) bool { return isMerged[row] })
		done()
	})
}
