package reconcile

import (
	"bytes"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// A live transaction leaves a kept vote, and all replicas with its decision or its other votes are lost. No other part then
// refutes the loss, so the collector looks for a proof in the primary's row versions before it merges the vote.

// keptVoteCheck is the comparison of one shard's kept vote.
type keptVoteCheck struct {
	// row writes chunk, the first one of the part.
	row   *pb.Mutation
	chunk *wire.LostChunk
	// mutations have exclusive locks, and have not been compared yet.
	mutations []kv.Mutation
	// versions answer a prefix of listKeys. An absent key has version zero.
	versions      []uint64
	isLossRefuted bool
}

// listKeptVoteChecks returns a check for each certain kept vote that rows write.
func listKeptVoteChecks(rows []*pb.Mutation) (checks []*keptVoteCheck) {
	const partPrefixBytes = entryPrefixBytes + 2
	var parts []kv.Mutations
	remainingCount := uint32(0)
	for _, row := range rows {
		chunk, isKeptVote := decodeKeptVote(&pb.Row{Key: row.Key, Value: row.Value})
		// A later leader may have dropped an uncertain vote, and its locks.
		if row.Kind != pb.Mutation_PUT || !isKeptVote || chunk.Uncertain {
			continue
		}
		if remainingCount == 0 || !bytes.HasPrefix(row.Key, checks[len(checks)-1].row.Key[:partPrefixBytes]) {
			checks, parts, remainingCount = append(checks, &keptVoteCheck{row: row, chunk: chunk}), append(parts, nil), chunk.ChunkCount
		}
		parts[len(parts)-1], remainingCount = append(parts[len(parts)-1], chunk.Data...), remainingCount-1
	}
	for index, check := range checks {
		// A lost merge can have split a large part over several batches. Nothing then refutes its loss.
		if parts[index].Validate() != nil {
			continue
		}
		for mutation := range parts[index].All() {
			if mutation.Kind != kv.Add && !kv.IsSystemKey(mutation.Key) {
				check.mutations = append(check.mutations, mutation)
			}
		}
	}
	return checks
}

func (check *keptVoteCheck) getPage() []kv.Mutation {
	return check.mutations[:min(len(check.mutations), (rowsPerRead-1)/2)]
}

// listKeys returns the keys of the next page of mutations, each followed by its tombstone, and then the key of check.row.
func (check *keptVoteCheck) listKeys() (keys [][]byte) {
	for _, mutation := range check.getPage() {
		keys = append(keys, mutation.Key, kv.AppendTombstoneKey(nil, mutation.Key))
	}
	return append(keys, check.row.Key)
}

// addValues takes the primary's values for the next keys of listKeys. It returns true once check.row is final.
func (check *keptVoteCheck) addValues(values []*pb.Value, timelines []*wire.Timeline) (isFinished bool) {
	for _, value := range values {
		check.versions = append(check.versions, value.Version)
	}
	page := check.getPage()
	if len(check.versions) <= 2*len(page) {
		return false
	}
	// A commit above the fork would have locked these keys from its vote to the fork.
	for _, version := range check.versions[:2*len(page)] {
		if version >= check.chunk.VoteTimestamp && failover.IsInHistory(timelines, check.chunk.Timeline, kv.Timestamp(version)) {
			check.isLossRefuted = true
		}
	}
	if check.mutations, check.versions = check.mutations[len(page):], nil; len(check.mutations) > 0 {
		return false
	}
	// A repeated merge must keep a proof that the clients have overwritten since. That of a lost merge was for another fork.
	merged, isMerged := decodeKeptVote(&pb.Row{Key: check.row.Key, Value: values[len(values)-1].Value})
	check.chunk.LossRefuted = check.isLossRefuted || isMerged && merged.LossRefuted
	check.row.Value = wire.Marshal(check.chunk)
	return true
}

// checkKeptVote makes the next read for the first check of s. After an error, the next call repeats it.
func (c *Collector) checkKeptVote(s *source) {
	check, timelines := s.keptVoteChecks[0], c.state.Timelines
	c.commitCount++
	request := &pb.GetRequest{Keys: check.listKeys()[len(check.versions):], ReadPoint: c.newReadPoint()}
	c.callGateway(&s.task, &pb.Request{Get: request}, func(response *pb.Response) {
		if c.commitCount--; check.addValues(response.GetGet().GetValues(), timelines) {
			s.keptVoteChecks = s.keptVoteChecks[1:]
		}
	})
}
