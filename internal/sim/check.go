package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// checkHistory derives every transaction's outcome from the final state, and
// then replays each timeline in the order that the commit timestamps claim.
func (s *simulation) checkHistory(final finalState) {
	markers := map[string]kv.Timestamp{}
	for _, row := range final.rows {
		markers[string(row.Key)] = kv.Timestamp(row.Version)
	}
	for _, t := range s.history.transactionOrder {
		s.checkOutcome(t, final, markers)
	}
	for _, t := range s.monitor.timelineOrder {
		s.replayTimeline(t, final.timeline)
	}
}

// checkOutcome checks that t is in the final state wholly or not at all, and only if it should be.
func (s *simulation) checkOutcome(t *transaction, final finalState, markers map[string]kv.Timestamp) {
	presentCount, absentCount := 0, 0
	for _, mutation := range t.request.Mutations {
		if !bytes.HasPrefix(mutation.Key, []byte(markerPrefix)) {
			continue
		}
		if commitTimestamp, isPresent := markers[string(mutation.Key)]; isPresent {
			presentCount++
			s.recordCommit(t, commitTimestamp, "the final state")
		} else {
			absentCount++
		}
	}
	limit, fork := final.timeline.getSharedLimit(t.timeline)
	switch isKept := t.commitTimestamp <= limit; {
	case presentCount > 0 && absentCount > 0:
		s.fail("P2 atomicity", "the final state has %d of the %d markers of transaction %v", presentCount, presentCount+absentCount, t.id)
	case t.commitTimestamp == 0:
	case isKept && absentCount > 0:
		s.fail("P1 durability", "transaction %v committed at %v and is not in the final state", t.id, t.commitTimestamp)
	case !isKept && presentCount > 0:
		s.fail("P9 rollback", "transaction %v at %v is in the final state, above the fork at %v", t.id, t.commitTimestamp, limit)
	case !isKept && t.isAcknowledged:
		s.counts["lost commit"]++
		// A timeline that an operator abandoned for its sibling has no loss window.
		if fork != nil {
			s.checkLossWindow(t, s.monitor.timelines[fork.Id])
		}
	}
}

// checkLossWindow checks an acknowledged commit that the start of successor lost.
func (s *simulation) checkLossWindow(t *transaction, successor *timeline) {
	window := successor.lossWindow
	getUnixMilli := func(clock time.Duration) int64 { return wallClockStart.Add(clock).UnixMilli() }
	isOutside := window == nil || window.Bound == pb.LossWindow_EMPTY ||
		window.Bound == pb.LossWindow_FENCE && uint64(t.commitTimestamp) > window.LastCommitTimestamp
	if !isOutside && !s.faults.hasClockJumped {
		isOutside = getUnixMilli(t.acknowledgeClock) < window.StartUnixMs ||
			window.Bound == pb.LossWindow_FENCE && getUnixMilli(t.submitClock) > window.EndUnixMs ||
			window.Bound == pb.LossWindow_LAG_LIMIT && !s.faults.hasSuspended && getUnixMilli(t.acknowledgeClock) > window.EndUnixMs
	}
	if isOutside {
		s.fail("P7 loss window", "timeline %x reported the window {%v} and lost transaction %v at %v, submitted at %d and acknowledged at %d",
			successor.getID(), window, t.id, t.commitTimestamp, getUnixMilli(t.submitClock), getUnixMilli(t.acknowledgeClock))
	}
}

// replayTimeline checks the commits, reads and failed conditions of line against a model.
func (s *simulation) replayTimeline(line, final *timeline) {
	m := &model{versions: map[string][]version{}}
	var commits []*transaction
	// Above knownLimit, the model may lack a commit that no client heard of and that a fork removed.
	knownLimit := kv.MaxTimestamp
	for _, t := range s.history.transactionOrder {
		limit, _ := line.getSharedLimit(t.timeline)
		if t.commitTimestamp != 0 && t.commitTimestamp <= limit {
			commits = append(commits, t)
			m.addKeys(t.request)
		} else if t.commitTimestamp == 0 && t.first != nil && (t.abortReason == nil || t.submitCount > 1) {
			kept, _ := final.getSharedLimit(t.timeline)
			if earliest := max(kept, t.id.Epoch().Timestamp()); earliest < limit {
				knownLimit = min(knownLimit, earliest)
			}
		}
	}
	slices.SortFunc(commits, func(a, b *transaction) int {
		return cmp.Or(cmp.Compare(a.commitTimestamp, b.commitTimestamp), a.id.Compare(b.id))
	})
	for _, t := range commits {
		if t.timeline == line && t.commitTimestamp <= knownLimit {
			s.checkCommit(m, t)
		}
		m.applyMutations(t.request, t.commitTimestamp)
	}
	for _, c := range s.history.reads {
		if _, point := c.getReadPoints(); point.Timeline == line.getID() && kv.Timestamp(point.Timestamp) <= knownLimit {
			s.checkRead(m, c, point)
		}
	}
	for _, t := range s.history.transactionOrder {
		if t.timeline == line && t.abortReason.GetError().GetCode() == pb.Error_CONDITION_FAILED && t.abortLimit <= knownLimit {
			s.checkFailedCondition(m, t)
		}
	}
}

// checkCommit checks t against the state that directly precedes it.
func (s *simulation) checkCommit(m *model, t *transaction) {
	request, begin := t.request, kv.Timestamp(t.request.ReadPoint.Timestamp)
	if begin == 0 {
		begin = t.first.getProgress(t.timeline).completed
	}
	if t.commitTimestamp <= begin {
		s.fail("P4 real-time order", "transaction %v committed at %v, but began after a call at %v had finished", t.id, t.commitTimestamp, begin)
	}
	readKeys := slices.Clone(request.ReadKeys)
	for _, keyRange := range request.ReadRanges {
		for _, key := range m.listKeys(kv.Range{Start: keyRange.Start, End: keyRange.End}) {
			readKeys = append(readKeys, []byte(key))
		}
	}
	for _, key := range readKeys {
		if latest := m.getLatest(key); latest.timestamp > begin {
			s.fail("P4 validation", "transaction %v read %q at %v and committed at %v, but the key was written at %v",
				t.id, key, begin, t.commitTimestamp, latest.timestamp)
		}
	}
	var checkedKeys [][]byte
	for _, condition := range request.Conditions {
		checkedKeys = append(checkedKeys, condition.Key)
	}
	for _, mutation := range request.Mutations {
		checkedKeys = append(checkedKeys, mutation.Key)
	}
	for _, key := range checkedKeys {
		if latest := m.getLatest(key); !isSatisfied(request, key, latest) {
			s.fail("P4 condition", "transaction %v committed at %v, but %q was %+v: %v", t.id, t.commitTimestamp, key, latest, request)
		}
	}
}

func (s *simulation) checkRead(m *model, c *call, point *pb.ReadPoint) {
	check, at := "P4 read", kv.Timestamp(point.Timestamp)
	if point.Standby {
		check = "P5 standby read"
	}
	s.counts["checked read"]++
	if get := c.request.Get; get != nil {
		for index, key := range get.Keys {
			actual, expected := c.response.Get.Values[index], m.getValue(key, at)
			if actual.Found != expected.Found || actual.Version != expected.Version || !bytes.Equal(actual.Value, expected.Value) {
				s.fail(check, "node %d read %q at %v {%v} as {%v}, expected {%v}", c.machine.settings.ID, key, at, point, actual, expected)
			}
		}
		return
	}
	covered := kv.Range{Start: c.request.Scan.Range.Start, End: c.request.Scan.Range.End}
	if nextKey := c.response.Scan.NextKey; len(nextKey) > 0 {
		covered.End = nextKey
	}
	actual, expected := c.response.Scan.Rows, m.scanRows(covered, at)
	for index := range max(len(actual), len(expected)) {
		a, e := getRow(actual, index), getRow(expected, index)
		if !bytes.Equal(a.GetKey(), e.GetKey()) || a.GetVersion() != e.GetVersion() || !bytes.Equal(a.GetValue(), e.GetValue()) {
			s.fail(check, "row %d of node %d's scan at %v {%v} is {%v}, expected {%v}", index, c.machine.settings.ID, at, point, a, e)
		}
	}
}

func getRow(rows []*pb.Row, index int) *pb.Row {
	if index < len(rows) {
		return rows[index]
	}
	return nil
}

// checkFailedCondition requires a moment during t's call at which its condition did not hold.
func (s *simulation) checkFailedCondition(m *model, t *transaction) {
	key, begin := t.abortReason.Error.Key, t.first.getProgress(t.timeline).completed
	candidates := []version{m.getVersion(key, begin)}
	for _, v := range m.versions[string(key)] {
		if v.timestamp > begin && v.timestamp < t.abortLimit {
			candidates = append(candidates, v)
		}
	}
	if !slices.ContainsFunc(candidates, func(v version) bool { return !isSatisfied(t.request, key, v) }) {
		s.fail("P4 failed condition", "transaction %v got %v, but the key had only the versions %+v: %v", t.id, t.abortReason, candidates, t.request)
	}
}
