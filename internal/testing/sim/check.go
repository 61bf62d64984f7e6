package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// retainedPrefix starts the keys with a TTL or an immutable period, which have their own check. It precedes all other keys.
const retainedPrefix = "A/"

// checkHistory derives every transaction's outcome from the final state and the
// reconciliation log, and then replays each timeline in the order that the commit
// timestamps claim.
func (s *simulation) checkHistory(final finalState) {
	live, exported := indexVersions(final), s.indexExportedMarkers(final)
	for _, t := range s.history.transactionOrder {
		s.checkOutcome(t, final.timeline, live, exported)
	}
	s.checkRevealedCommits(final.timeline)
	for _, t := range s.monitor.timelineOrder {
		limit := kv.MaxTimestamp
		if len(s.faults.destroyedShards) > 0 {
			// Nothing shows which unacknowledged transactions the destroyed shards committed above the fork.
			limit, _ = final.timeline.getSharedLimit(t)
		}
		s.replayTimeline(t, limit, s.history.transactionOrder, s.history.reads)
	}
}

// indexVersions returns the version of each live key.
func indexVersions(final finalState) map[string]kv.Timestamp {
	versions := map[string]kv.Timestamp{}
	for _, row := range final.rows {
		versions[string(row.Key)] = kv.Timestamp(row.Version)
	}
	return versions
}

// checkOutcome requires a committed transaction to be wholly in the final state if
// no fork precedes it, and otherwise wholly in the reconciliation log.
func (s *simulation) checkOutcome(t *transaction, final *timeline, live map[string]kv.Timestamp, exported map[string]exportedMarker) {
	markerCount, liveCount, exportedCount, destroyedCount := 0, 0, 0, 0
	for _, mutation := range t.request.Mutations {
		if !isMarker(mutation.Key) {
			continue
		}
		markerCount++
		commitTimestamp, isLive := live[string(mutation.Key)]
		if isLive {
			liveCount++
			s.recordCommit(t, commitTimestamp, "the final state")
		}
		if marker, isExported := exported[string(mutation.Key)]; isExported {
			if isLive && marker.mayBeLive {
				s.counts["live marker of an uncertain vote"]++
			} else {
				exportedCount++
			}
			if !marker.entry.OutcomeUnknown {
				s.recordCommit(t, kv.Timestamp(marker.entry.CommitTimestamp), "the reconciliation log")
			}
			s.checkExportedMutations(t, marker.entry)
		} else if s.isOnDestroyedShard(mutation.Key) {
			destroyedCount++
		}
	}
	limit, fork := final.getSharedLimit(t.timeline)
	require := func(check string, holds bool) {
		if !holds {
			s.fail(check, "transaction %v committed at %v on timeline %x, which is kept up to %v; of its %d markers, %d are live and %d exported",
				t.id, t.commitTimestamp, t.timeline.getID(), limit, markerCount, liveCount, exportedCount)
		}
	}
	require("P2 atomicity", liveCount == 0 || liveCount == markerCount)
	switch {
	case t.commitTimestamp == 0:
	case t.commitTimestamp <= limit:
		require("P1 durability", liveCount == markerCount)
		require("P8 export", exportedCount == 0)
	default:
		s.counts["lost commit"]++
		require("P9 rollback", liveCount == 0)
		// Feeds pass such a fork without an error.
		require("P11 kept commits", !fork.GetKeepsAllCommits())
		require("P8 export", exportedCount+destroyedCount == markerCount)
		// A timeline that an operator abandoned for its sibling has no loss window.
		if t.isAcknowledged && fork != nil {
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
	// The times are those of the primaries so far, and east is the first.
	hasClockJumped := s.faults.hasClockJumped[east] || s.faults.hasClockJumped[west] && len(t.timeline.lineage) > 1
	if !isOutside && !hasClockJumped {
		// A standby's false override leaves the primary a witness, through which that can lift its limit.
		mayExceedLagLimit := t.wasLimitLifted && t.timeline.hasFalseOverride && (s.faults.hasOverriddenWitness || s.faults.mayExceedLagLimit)
		isOutside = getUnixMilli(t.acknowledgeClock) < window.StartUnixMs ||
			window.Bound == pb.LossWindow_FENCE && getUnixMilli(t.submitClock) > window.EndUnixMs ||
			window.Bound == pb.LossWindow_LAG_LIMIT && !mayExceedLagLimit && getUnixMilli(t.acknowledgeClock) > window.EndUnixMs
	}
	if isOutside {
		s.fail("P7 loss window", "timeline %x reported the window {%v} and lost transaction %v at %v, submitted at %d and acknowledged at %d",
			successor.getID(), window, t.id, t.commitTimestamp, getUnixMilli(t.submitClock), getUnixMilli(t.acknowledgeClock))
	}
}

// replayTimeline checks the commits, reads and failed conditions of line, up to end, against a model.
func (s *simulation) replayTimeline(line *timeline, end kv.Timestamp, transactions []*transaction, reads []*call) {
	m := &model{versions: map[string][]rowVersion{}}
	var commits []*transaction
	for _, t := range transactions {
		if limit, _ := line.getSharedLimit(t.timeline); t.commitTimestamp != 0 && t.commitTimestamp <= min(limit, end) {
			commits = append(commits, t)
			m.addKeys(t.request)
		}
	}
	slices.SortFunc(commits, func(a, b *transaction) int {
		return cmp.Or(cmp.Compare(a.commitTimestamp, b.commitTimestamp), a.id.Compare(b.id))
	})
	for _, t := range commits {
		s.expandRangeDeletes(m, t)
		if t.timeline == line && !t.isPart {
			s.checkCommit(m, t)
		}
		m.applyMutations(t.request, t.commitTimestamp)
	}
	for _, c := range reads {
		// Every read is checked, whatever became of its transaction. Only one that
		// asked for pending writes and got some promises nothing unless that commits.
		switch _, point := c.getReadPoints(); {
		case s.monitor.timelines[point.Timeline] != line || kv.Timestamp(point.Timestamp) > end || point.Binding.GetHasPendingWrites():
		case c.continuedPoint != nil:
			if kv.Timestamp(c.continuedPoint.Timestamp) <= end {
				s.checkRead(m, c, c.continuedPoint)
			}
		case point.Binding.GetPendingFetch() != 0 && c.getProgress(line).completed > end:
		case point.Binding != nil:
			s.checkBoundRead(m, c, line)
		default:
			s.checkRead(m, c, point)
		}
	}
	for _, t := range transactions {
		if t.timeline == line && t.abortLimit <= end && t.abortReason.GetError().GetCode() == pb.Error_CONDITION_FAILED {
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
	if read := s.history.boundReads[request.ReadPoint]; read != nil {
		s.counts["commit after a bound read"]++
		if completed := read.getProgress(t.timeline).completed; t.commitTimestamp <= completed {
			s.fail("P4 real-time order", "transaction %v committed at %v, but its read began after a call at %v had finished", t.id, t.commitTimestamp, completed)
		}
		if request.ReadPoint.Binding.HasPendingWrites {
			s.counts["commit after a read of pending writes"]++
		}
		s.checkRead(m, read, request.ReadPoint)
	}
	for _, key := range m.listReadKeys(request) {
		if latest := m.getLatest(key); latest.timestamp > begin {
			s.fail("P4 validation", "transaction %v read %q at %v and committed at %v, but the key was written at %v",
				t.id, key, begin, t.commitTimestamp, latest.timestamp)
		}
	}
	for _, key := range listCheckedKeys(request) {
		if latest := m.getLatest(key); !isSatisfied(request, key, latest) {
			s.fail("P4 condition", "transaction %v committed at %v, but %q was %+v: %v", t.id, t.commitTimestamp, key, latest, request)
		}
	}
}

// checkBoundRead requires c to have read the state at one timestamp that is at
// most its read point's, and not below any call that had finished before it (T5).
func (s *simulation) checkBoundRead(m *model, c *call, line *timeline) {
	s.counts["bound read"]++
	_, point := c.getReadPoints()
	keys, values := c.listReadValues(m)
	earliest := c.getProgress(line).completed
	candidates := []kv.Timestamp{earliest}
	for _, key := range keys {
		for _, v := range m.versions[string(key)] {
			if v.timestamp > earliest && v.timestamp <= kv.Timestamp(point.Timestamp) {
				candidates = append(candidates, v.timestamp)
			}
		}
	}
	if !slices.ContainsFunc(candidates, func(at kv.Timestamp) bool {
		return slices.EqualFunc(keys, values, func(key []byte, actual *pb.Value) bool {
			return isSameValue(actual, m.getValue(key, at))
		})
	}) {
		s.fail("P4 read", "node %d answered {%v} with {%v}, which is the state at none of %v", c.machine.settings.ID, c.request, c.response, candidates)
	}
}

// listReadValues returns what c has read. A scan has also read the absence of the other keys that its range has ever had.
func (c *call) listReadValues(m *model) (keys [][]byte, values []*pb.Value) {
	if c.request.Get != nil {
		return c.request.Get.Keys, c.response.Get.Values
	}
	if kv.IsSystemKey(c.request.Scan.Range.Start) {
		return nil, nil
	}
	for _, row := range c.response.Scan.Rows {
		keys, values = append(keys, row.Key), append(values, &pb.Value{Found: true, Value: row.Value, Version: row.Version})
	}
	for _, key := range m.listKeys(c.getScannedRange()) {
		if !slices.ContainsFunc(c.response.Scan.Rows, func(row *pb.Row) bool { return string(row.Key) == key }) {
			keys, values = append(keys, []byte(key)), append(values, &pb.Value{})
		}
	}
	return keys, values
}

func (c *call) getScannedRange() kv.Range {
	scanned := kv.Range{Start: c.request.Scan.Range.Start, End: c.request.Scan.Range.End}
	if nextKey := c.response.Scan.NextKey; len(nextKey) > 0 && c.request.Scan.Reverse {
		scanned.Start = nextKey
	} else if len(nextKey) > 0 {
		scanned.End = nextKey
	}
	return scanned
}

func isSameValue(a, b *pb.Value) bool {
	return a.Found == b.Found && a.Version == b.Version && bytes.Equal(a.Value, b.Value)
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
			if !isSameValue(actual, expected) {
				s.fail(check, "node %d read %q at %v {%v} as {%v}, expected {%v}", c.machine.settings.ID, key, at, point, actual, expected)
			}
		}
		return
	}
	covered := c.getScannedRange()
	if kv.IsSystemKey(covered.Start) {
		return
	}
	isRetained := func(row *pb.Row) bool { return bytes.HasPrefix(row.Key, []byte(retainedPrefix)) }
	actual, expected := slices.DeleteFunc(slices.Clone(c.response.Scan.Rows), isRetained), m.scanRows(covered, at)
	if c.request.Scan.Reverse {
		s.counts["checked reverse scan"]++
		slices.Reverse(expected)
	}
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

// checkFailedCondition requires a moment since t's call, or since its direct read, at which its condition did not hold.
func (s *simulation) checkFailedCondition(m *model, t *transaction) {
	first := t.first
	if read := s.history.boundReads[t.request.ReadPoint]; read != nil && read.request.Get.GetDirect() {
		first = read
	}
	key, begin := t.abortReason.Error.Key, first.getProgress(t.timeline).completed
	candidates := []rowVersion{m.getVersion(key, begin)}
	for _, v := range m.versions[string(key)] {
		if v.timestamp > begin && v.timestamp < t.abortLimit {
			candidates = append(candidates, v)
		}
	}
	if !slices.ContainsFunc(candidates, func(v rowVersion) bool { return !isSatisfied(t.request, key, v) }) {
		s.fail("P4 failed condition", "transaction %v got %v, but the key had only the versions %+v: %v", t.id, t.abortReason, candidates, t.request)
	}
	s.checkFailedKey(m, t, begin)
}

// checkFailedKey requires one state since begin in which t's reads are valid, and its first failure is on the reported key.
func (s *simulation) checkFailedKey(m *model, t *transaction, begin kv.Timestamp) {
	request, key := t.request, t.abortReason.Error.Key
	readTimestamp, readKeys := kv.Timestamp(request.ReadPoint.Timestamp), m.listReadKeys(request)
	if len(readKeys) > 0 {
		// Like a commit, the failure may take effect at any time after the reads.
		begin = max(begin, readTimestamp)
	}
	candidates := []kv.Timestamp{begin}
	for _, checkedKey := range listCheckedKeys(request) {
		for _, v := range m.versions[string(checkedKey)] {
			if v.timestamp > begin && v.timestamp < t.abortLimit {
				candidates = append(candidates, v.timestamp)
			}
		}
	}
	s.counts["checked failure"]++
	if !slices.ContainsFunc(candidates, func(at kv.Timestamp) bool {
		isStale := func(readKey []byte) bool { return m.getVersion(readKey, at).timestamp > readTimestamp }
		return bytes.Equal(m.findFailedKey(request, at), key) && !slices.ContainsFunc(readKeys, isStale)
	}) {
		s.fail("P4 failed key", "transaction %v got %v, which is its result at none of %v: %v", t.id, t.abortReason, candidates, request)
	}
}
