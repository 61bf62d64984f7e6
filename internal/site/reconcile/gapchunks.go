package reconcile

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// An export that restarts without its archive repeats the last commits after a gap. The log may have them from the
// first export, which had none. Those chunks must stay, because only they prove that the restarted export's rows are redundant.

// listGapChunks returns the elements of rows that store a former primary's transaction from after a gap.
func listGapChunks(rows []*pb.Mutation) (chunks []*pb.Mutation) {
	for _, row := range rows {
		chunk, err := decodeChunk(&pb.Row{Key: row.Key, Value: row.Value})
		if err == nil && !chunk.FollowsNoGap && !chunk.FromStandby && !slices.Contains(slices.Collect(kv.ShardList(chunk.Participants).All()), kv.ControlGroup) {
			chunks = append(chunks, row)
		}
	}
	return chunks
}

// isGapFreeCopy reports whether the value stored says all that row does, and that no gap precedes it.
func isGapFreeCopy(stored []byte, row *pb.Mutation) bool {
	existing, existingErr := decodeChunk(&pb.Row{Key: row.Key, Value: stored})
	repeated, repeatedErr := decodeChunk(&pb.Row{Key: row.Key, Value: row.Value})
	if existingErr != nil || repeatedErr != nil || !existing.FollowsNoGap {
		return false
	}
	// A gap also changes the dependency in Participants, and can hide the close record that dates a commit.
	for _, chunk := range []*wire.LostChunk{existing, repeated} {
		chunk.FollowsNoGap, chunk.WallTime, chunk.Participants = false, 0, chunk.Participants[:len(chunk.Participants)&^1]
	}
	return proto.Equal(existing, repeated)
}

// checkGapChunks removes from s.rows the next of s.gapChunks that have a gap-free copy in the log.
// The merge has no condition on the result, because replacing a copy only leaves more entries for a review.
func (c *Collector) checkGapChunks(s *source) {
	keys := make([][]byte, min(len(s.gapChunks), rowsPerRead))
	for index := range keys {
		keys[index] = s.gapChunks[index].Key
	}
	c.callGateway(&s.task, &pb.Request{Get: &pb.GetRequest{Keys: keys, ReadPoint: c.newReadPoint()}}, func(response *pb.Response) {
		s.dropCopiedChunks(response.GetGet().GetValues())
	})
}

// dropCopiedChunks takes the stored values of the first elements of s.gapChunks.
func (s *source) dropCopiedChunks(values []*pb.Value) {
	isCopied := map[*pb.Mutation]bool{}
	for index, value := range values {
		isCopied[s.gapChunks[index]] = isGapFreeCopy(value.Value, s.gapChunks[index])
	}
	s.gapChunks, s.rows = s.gapChunks[len(values):], slices.DeleteFunc(slices.Clone(s.rows), func(row *pb.Mutation) bool { return isCopied[row] })
}
