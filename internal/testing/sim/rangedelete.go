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

// rangeDeleteOperations replaces clientOperations with history.hasRangeDeletes.
var rangeDeleteOperations = slices.Concat(clientOperations, slices.Repeat([]func(*client){
	(*client).deleteRange, (*client).insertIntoRanges, (*client).insertIntoRanges,
}, 5))

func (s *simulation) listOperations() []func(*client) {
	if s.history.hasRangeDeletes {
		return rangeDeleteOperations
	}
	return clientOperations
}

func hasRangeDelete(request *pb.CommitRequest) bool {
	return slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool { return mutation.Kind == pb.Mutation_DELETE_RANGE })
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

// expandRangeDeletes replaces the mutations of t by their net effect on the state that directly
// precedes it. That is what later reads, the feed and the reconciliation log must show.
func (s *simulation) expandRangeDeletes(m *model, t *transaction) {
	if !hasRangeDelete(t.request) {
		return
	}
	effects := map[string]*pb.Mutation{}
	for _, mutation := range t.request.Mutations {
		if mutation.Range == nil {
			effects[string(mutation.Key)] = mutation
			continue
		}
		for _, key := range m.listKeys(kv.Range{Start: mutation.Range.Start, End: mutation.Range.End}) {
			if effects[key] != nil || m.getLatest([]byte(key)).exists {
				effects[key] = &pb.Mutation{Kind: pb.Mutation_DELETE, Key: []byte(key)}
				s.counts[rangeDeleteCountName]++
			}
		}
	}
	expanded := t.request.CloneVT()
	// The history identifies a read point by its address.
	expanded.ReadPoint, expanded.Mutations = t.request.ReadPoint, nil
	for _, key := range slices.Sorted(maps.Keys(effects)) {
		expanded.Mutations = append(expanded.Mutations, effects[key])
	}
	if t.request, t.isExpanded = expanded, true; t.uncheckedEntry != nil {
		s.counts[lostRangeDeleteCountName]++
		s.checkExportedMutations(t, t.uncheckedEntry)
	}
}
