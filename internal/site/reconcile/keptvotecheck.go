package reconcile

import (
	"bytes"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// A transaction commits above the fork, and all replicas with its decision or its later votes are lost. No other part then
// proves the loss, so the collector compares each kept vote with the primary's row versions before it merges the vote.

// keptVoteCheck is the comparison of one shard's kept vote.
type keptVoteCheck struct {
	// row writes chunk, the first one of the part.
	row   *pb.Mutation
	chunk *wire.LostChunk
	// mutations have not been compared yet.
	mutations []kv.Mutation
	// versions answer a prefix of listKeys. An absent key has version zero.
	versions []uint64
	// lacksWrite means that a key has no change at or above the vote. isLossRefuted outranks it.
	lacksWrite, isLossRefuted bool
}

// listKeptVoteChecks returns a check for each kept vote that rows write.
func listKeptVoteChecks(rows []*pb.Mutation) (checks []*keptVoteCheck) {
	const partPrefixBytes = entryPrefixBytes + 2
	var parts []kv.Mutations
	remainingCount := uint32(0)
	for _, row := range rows {
		stored := &pb.Row{Key: row.Key, Value: row.Value}
		if row.Kind != pb.Mutation_PUT || !isKeptVote(stored) {
			continue
		}
		chunk, _ := decodeChunk(stored)
		if remainingCount == 0 || !bytes.HasPrefix(row.Key, checks[len(checks)-1].row.Key[:partPrefixBytes]) {
			checks, parts, remainingCount = append(checks, &keptVoteCheck{row: row, chunk: chunk}), append(parts, nil), chunk.ChunkCount
		}
		parts[len(parts)-1], remainingCount = append(parts[len(parts)-1], chunk.Data...), remainingCount-1
	}
	for index, check := range checks {
		// A lost merge can have split a large part over several batches. Nothing then refutes its loss.
		if check.lacksWrite = parts[index].Validate() != nil; check.lacksWrite {
			continue
		}
		for mutation := range parts[index].All() {
			if !kv.IsSystemKey(mutation.Key) {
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
	for index, mutation := range page {
		if version := max(check.versions[2*index], check.versions[2*index+1]); version < check.chunk.VoteTimestamp {
			check.lacksWrite = check.lacksWrite || mutation.Kind != kv.Delete || check.versions[2*index] != 0
		} else if mutation.Kind != kv.Add && failover.IsInHistory(timelines, check.chunk.Timeline, kv.Timestamp(version)) {
			// A commit above the fork would have locked the key from its vote to the fork. Adds share their lock.
			// A later leader may have dropped an uncertain vote, and its lock.
			check.isLossRefuted = !check.chunk.Uncertain
		}
	}
	if check.mutations, check.versions = check.mutations[len(page):], nil; len(check.mutations) > 0 {
		return false
	}
	// A repeated merge must not hide an entry whose keys the clients have written since.
	merged, err := decodeChunk(&pb.Row{Key: check.row.Key, Value: values[len(values)-1].Value})
	if wasListed := err == nil && merged.PrimaryLacksWrite; wasListed || check.lacksWrite && !check.isLossRefuted {
		check.chunk.PrimaryLacksWrite = true
		check.row.Value = wire.Marshal(check.chunk)
	}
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
