package sim

import (
	"fmt"
	"maps"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	rangeDeleteCountName     = "row of a range delete"
	lostRangeDeleteCountName = "lost range delete"
)

// rangeDeleteOperations replaces clientOperations with Options.hasRangeDeletes.
var rangeDeleteOperations = slices.Concat(clientOperations, slices.Repeat([]func(*client){
	(*client).deleteRange, (*client).insertIntoRanges, (*client).insertIntoRanges,
}, 5))

func (s *simulation) listOperations() []func(*client) {
	if s.options.hasRangeDeletes {
		return rangeDeleteOperations
	}
	return clientOperations
}

func hasRangeDelete(request *pb.CommitRequest) bool {
	return slices.ContainsFunc(request.GetMutations(), func(mutation *pb.Mutation) bool { return mutation.Kind == pb.Mutation_DELETE_RANGE })
}

func (c *client) drawRangePuts(maxCount int) (puts []*pb.Mutation) {
	for _, prefix := range c.drawKeys(rangePrefix, maxCount) {
		puts = append(puts, newPut(fmt.Appendf(prefix, "%d", c.sim.random.IntN(10)), c.drawValue()))
	}
	return puts
}

func (c *client) insertIntoRanges() { c.commit(&pb.CommitRequest{Mutations: c.drawRangePuts(3)}) }

// deleteRange deletes the rows of one tag or of all, possibly between Puts to them, after a read or on a condition.
func (c *client) deleteRange() {
	s := c.sim
	keys := kv.PrefixRange(drawElement(s, c.drawKeys(rangePrefix, 1)[0], []byte(rangePrefix)))
	deletion := []*pb.Mutation{{Kind: pb.Mutation_DELETE_RANGE, Range: &pb.KeyRange{Start: keys.Start, End: keys.End}}}
	request := &pb.CommitRequest{Mutations: slices.Concat(drawElement(s, nil, c.drawRangePuts(2)), deletion, drawElement(s, nil, c.drawRangePuts(2)))}
	switch flag := c.drawKeys(flagPrefix, 1); s.random.IntN(4) {
	case 0:
		request.Conditions = []*pb.Condition{{Kind: drawElement(s, pb.Condition_ABSENT, pb.Condition_PRESENT), Key: flag[0]}}
	case 1:
		get := &pb.GetRequest{Keys: flag, BindToLeader: s.drawChance(0.7), Direct: s.drawChance(0.5), ReadPendingWrites: s.drawChance(0.3)}
		if read := c.callPrimary(&pb.Request{Get: get}).GetGet(); read != nil {
			request.ReadPoint, request.ReadKeys = read.ReadPoint, flag
			c.maybeDelay()
		}
	}
	c.commit(request)
}

// listWrittenTags returns the hash tags of the keys that mutation may write.
func listWrittenTags(mutation *pb.Mutation) (tags []byte) {
	if mutation.Range == nil {
		return []byte{getTag(mutation.Key)}
	}
	for tag := range tagCount {
		if key := formatKey(rangePrefix, tag); (kv.Range{Start: mutation.Range.Start, End: mutation.Range.End}).Contains(key) {
			tags = append(tags, getTag(key))
		}
	}
	return tags
}

// splitRangeDeletes returns mutations with one range delete per hash tag, whose Key is set to the start of its range.
func splitRangeDeletes(mutations []*pb.Mutation) (split []*pb.Mutation) {
	for _, mutation := range mutations {
		if mutation.Range == nil {
			split = append(split, mutation)
			continue
		}
		for _, tag := range listWrittenTags(mutation) {
			keys := kv.PrefixRange(formatKey(rangePrefix, int(tag-'0')))
			split = append(split, &pb.Mutation{Kind: mutation.Kind, Key: keys.Start, Range: &pb.KeyRange{Start: keys.Start, End: keys.End}})
		}
	}
	return split
}

// checkExportedRangeDelete requires entry to have the writes of t, and deletions only in its ranges.
// Only a replay of t shows which rows existed, and none covers a history that was given up.
func (s *simulation) checkExportedRangeDelete(t *transaction, entry *pb.LostTransaction) {
	t.uncheckedEntry = entry
	if loss := s.faults.historyLoss; loss.isEarlier(t) && loss.earlier[t].commitTimestamp == kv.Timestamp(entry.CommitTimestamp) {
		loss.earlier[t].uncheckedEntry = entry
	}
	claimed, expanded := &model{versions: map[string][]rowVersion{}}, *t
	claimed.addKeys(t.request)
	for _, mutation := range entry.Mutations {
		claimed.versions[string(mutation.Key)] = []rowVersion{{exists: true}}
	}
	expanded.request, expanded.isExpanded = claimed.expandRequest(t.request), true
	s.checkExportedMutations(&expanded, entry)
}

// expandRangeDeletes replaces the mutations of t by their net effect on the state that directly
// precedes it. That is what later reads, the feed and the reconciliation log must show.
func (s *simulation) expandRangeDeletes(m *model, t *transaction) {
	if !hasRangeDelete(t.request) {
		return
	}
	for _, mutation := range t.request.Mutations {
		if mutation.Range != nil {
			t.deletedRanges = append(t.deletedRanges, kv.Range{Start: mutation.Range.Start, End: mutation.Range.End})
		}
	}
	expanded := m.expandRequest(t.request)
	for _, mutation := range expanded.Mutations {
		if mutation.Kind == pb.Mutation_DELETE {
			s.counts[rangeDeleteCountName]++
		}
	}
	if t.request, t.isExpanded = expanded, true; t.uncheckedEntry != nil {
		s.counts[lostRangeDeleteCountName]++
		s.checkExportedMutations(t, t.uncheckedEntry)
	}
}

// expandRequest returns a copy of request with its net effect on the latest state.
func (m *model) expandRequest(request *pb.CommitRequest) *pb.CommitRequest {
	effects := map[string]*pb.Mutation{}
	for _, mutation := range request.Mutations {
		if mutation.Range == nil {
			effects[string(mutation.Key)] = mutation
			continue
		}
		for _, key := range m.listKeys(kv.Range{Start: mutation.Range.Start, End: mutation.Range.End}) {
			if effects[key] != nil || m.getLatest([]byte(key)).exists {
				effects[key] = &pb.Mutation{Kind: pb.Mutation_DELETE, Key: []byte(key)}
			}
		}
	}
	expanded := request.CloneVT()
	// The history identifies a read point by its address.
	expanded.ReadPoint, expanded.Mutations = request.ReadPoint, nil
	for _, key := range slices.Sorted(maps.Keys(effects)) {
		expanded.Mutations = append(expanded.Mutations, effects[key])
	}
	return expanded
}
