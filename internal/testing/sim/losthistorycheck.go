package sim

import (
	"cmp"
	"maps"
	"regexp"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// After a loss, one timeline has two histories with overlapping timestamps. Each is replayed by itself:
// the original one from the change batches that it has shipped, and the kept one from the live markers.

// shippedHistory is what the first timeline has sent to its standby.
type shippedHistory struct {
	// markers has the commit timestamps by key.
	markers map[string]kv.Timestamp
	// upTo has the end of each shard's batches, and received what its standby has acknowledged of them.
	upTo, received map[uint32]kv.Timestamp
}

// recordChangeBatches collects the batches of the original history. After the loss, only a node that has kept running has that.
func (s *simulation) recordChangeBatches() *shippedHistory {
	shipped, scratch := &shippedHistory{map[string]kv.Timestamp{}, map[uint32]kv.Timestamp{}, map[uint32]kv.Timestamp{}}, &wire.Scratch{}
	s.network.addRule(&networkRule{matches: func(from, _ *machine, message wire.Message) bool {
		batch, _ := message.(*wire.ChangeBatch)
		loss := s.faults.historyLoss
		if ack, isAck := message.(*wire.StreamAck); isAck && loss == nil {
			shipped.received[ack.Shard] = max(shipped.received[ack.Shard], kv.Timestamp(ack.Received))
		}
		if batch == nil || batch.Timeline != s.monitor.timelineOrder[0].getID() || loss != nil && from.instance != loss.thirdInstance {
			return false
		}
		// A standby with a prefix of both histories causes no fence, so the returned node is rebuilt and ships the second one.
		if loss != nil && loss.isStandbyPrefix && loss.endAbsence == nil {
			return false
		}
		shipped.upTo[batch.Shard] = max(shipped.upTo[batch.Shard], kv.Timestamp(batch.UpTo))
		encoded, err := scratch.Decompress(batch.Commits)
		for isValid := err == nil; len(batch.Commits) > 0 && (len(encoded) > 0 || !isValid); {
			var commit kv.Commit
			if commit, encoded, isValid = kv.CutCommit(encoded); !isValid {
				s.fail("node failure", "node %d has sent the undecodable batch {%v}: %v", from.settings.ID, batch, err)
			}
			for mutation := range commit.Mutations.All() {
				if isMarker(mutation.Key) {
					shipped.markers[string(mutation.Key)] = commit.Timestamp
				}
			}
		}
		return false
	}})
	return shipped
}

// getEnd returns the timestamp up to which all shards have shipped.
func (h *shippedHistory) getEnd() kv.Timestamp {
	return slices.Min(slices.Collect(maps.Values(h.upTo)))
}

// isAmbiguous reports whether line is older than the loss, and may thus have two histories.
func (loss *historyLoss) isAmbiguous(line *timeline) bool {
	return loss != nil && slices.Contains(loss.timelines, line)
}

// isEarlier reports whether t was first submitted before the loss.
func (loss *historyLoss) isEarlier(t *transaction) bool { return loss != nil && loss.earlier[t] != nil }

// hasDivergedStandby reports whether the standby is known to stay on the original history until an operator chooses one.
func (loss *historyLoss) hasDivergedStandby() bool {
	return loss.shipped != nil && !loss.isStandbyPrefix
}

// isSecondHistoryKept reports whether the final timeline continues what the primary has had since the loss.
func (loss *historyLoss) isSecondHistoryKept() bool {
	return loss.survivor == east || loss.isStandbyPrefix
}

var unissuedEpochPattern = regexp.MustCompile(`is above the newest timestamp|has not issued the epoch`)

// isRefusedForLostEpoch reports whether c names an epoch that only the other history has issued, and is refused for that (T4).
func (s *simulation) isRefusedForLostEpoch(c *call) bool {
	return s.faults.historyLoss != nil && c.response.Error.GetCode() == pb.Error_INVALID_ARGUMENT && unissuedEpochPattern.MatchString(c.response.Error.Message)
}

// checkHistoryLoss requires that each commit that either site had after the loss is live or
// exported, and never both, and that every answer agrees with the history that has given it.
func (s *simulation) checkHistoryLoss(final finalState) {
	loss := s.faults.historyLoss
	if loss.isRecovery {
		s.checkHistory(final)
		return
	}
	live, exported := indexVersions(final), s.indexDivergedMarkers(final)
	for _, t := range s.history.transactionOrder {
		if !loss.isAmbiguous(t.timeline) {
			s.checkOutcome(t, final.timeline, live, exported)
			loss.keptTransactions = append(loss.keptTransactions, t)
			continue
		}
		s.checkAmbiguousOutcome(t, final.timeline, live, exported)
		if loss.isEarlier(t) {
			loss.keptTransactions = append(loss.keptTransactions, listCommittedParts(t, live)...)
		} else if t.commitTimestamp == 0 || len(listCommittedParts(t, live)) > 0 {
			loss.keptTransactions = append(loss.keptTransactions, t)
		}
	}
	for _, c := range loss.repeatedCalls {
		s.checkRepeatedCall(c, final.timeline, live, exported)
	}
	s.checkEntryForks(live, exported)
	s.replayOriginalHistory()
	s.replayKeptHistory(final.timeline)
}

// checkEntryForks requires each entry of the second history to fork below the live commits on its shards that this history lacks.
func (s *simulation) checkEntryForks(live map[string]kv.Timestamp, exported map[string]exportedMarker) {
	loss, shardCount := s.faults.historyLoss, s.scenario.deployment.ShardCount
	if loss.isSecondHistoryKept() {
		return
	}
	firstUnseen := map[kv.ShardID]kv.Timestamp{}
	for _, t := range loss.uncopied {
		for _, key := range listMarkers(t) {
			if shard, version := kv.ShardOfKey([]byte(key), shardCount), live[key]; version != 0 {
				firstUnseen[shard] = min(cmp.Or(firstUnseen[shard], version), version)
			}
		}
	}
	for _, t := range s.history.transactionOrder {
		if loss.isEarlier(t) || !loss.isAmbiguous(t.timeline) {
			continue
		}
		for _, key := range listMarkers(t) {
			entry, unseen := exported[key].entry, firstUnseen[kv.ShardOfKey([]byte(key), shardCount)]
			if entry != nil && unseen != 0 && kv.Timestamp(entry.ForkTimestamp) >= unseen {
				s.fail("P8 fork", "the entry {%v} has not seen the live commit at %v on the shard of %q, which is not above its fork", entry, unseen, key)
			}
		}
	}
}

// indexDivergedMarkers returns the markers in the reconciliation log by key.
func (s *simulation) indexDivergedMarkers(final finalState) map[string]exportedMarker {
	markers, live := map[string]exportedMarker{}, indexVersions(final)
	for _, entry := range s.decodeEntries(final) {
		id, _ := kv.DecodeTxnID(entry.TransactionId)
		isRow := s.history.requestCounts[id] == 0
		if s.counts["exported entry"]++; isRow {
			s.counts["exported row"]++
		}
		for _, mutation := range entry.Mutations {
			if !isMarker(mutation.Key) {
				continue
			}
			// No transaction deletes a marker, so such an entry exports none.
			if isRow && mutation.Kind == pb.Mutation_DELETE {
				if !entry.OutcomeUnknown || !s.mayHaveUnlistedDeletion(mutation.Key) {
					s.fail("P8 export", "the entry {%v} deletes a marker, and no base with incomplete key lists explains that", entry)
				}
				s.counts["possible deletion of a marker"]++
				continue
			}
			if _, isLive := live[string(mutation.Key)]; isLive && (s.hasOnlyUncertainKeptVote(final, entry, mutation.Key) || s.hasUncertainCopiedVote(entry, mutation.Key)) {
				s.counts["live marker of an uncertain vote"]++
				continue
			}
			other, isRepeated := markers[string(mutation.Key)]
			if isRepeated && other.isRow == isRow {
				s.fail("P8 export", "%q is in the entries {%v} and {%v}", mutation.Key, other.entry, entry)
			}
			if !isRepeated || !isRow {
				markers[string(mutation.Key)] = exportedMarker{entry: entry, isRow: isRow}
			}
		}
	}
	return markers
}

func listMarkers(t *transaction) (keys []string) {
	for _, mutation := range t.request.Mutations {
		if isMarker(mutation.Key) {
			keys = append(keys, string(mutation.Key))
		}
	}
	return keys
}

// checkAmbiguousOutcome takes the place of checkOutcome for a timeline with two histories.
func (s *simulation) checkAmbiguousOutcome(t *transaction, final *timeline, live map[string]kv.Timestamp, exported map[string]exportedMarker) {
	loss, markers, liveCount := s.faults.historyLoss, listMarkers(t), 0
	isEarlier := loss.isEarlier(t)
	limit, fork := final.getSharedLimit(t.timeline)
	for _, key := range markers {
		version, isLive := live[key]
		marker, isExported := exported[key]
		if isExported {
			s.checkExportedMutations(t, marker.entry)
		}
		switch {
		case isLive && isExported:
			s.fail("P8 export", "the marker %q is live at %v, and in the entry {%v}", key, version, marker.entry)
		case isLive && version > limit:
			s.fail("P7 fork", "the marker %q is live at %v, above the fork at %v", key, version, limit)
		case isLive:
			liveCount++
			if !isEarlier {
				s.recordCommit(t, version, "the final state")
			}
		case isExported && !isEarlier && !marker.entry.OutcomeUnknown:
			s.recordCommit(t, kv.Timestamp(marker.entry.CommitTimestamp), "the reconciliation log")
		case !isExported && t.commitTimestamp != 0 && (!isEarlier || t.commitTimestamp <= loss.cut):
			s.fail("P8 export", "transaction %v committed at %v, and its marker %q is neither live nor exported", t.id, t.commitTimestamp, key)
		}
	}
	if liveCount != 0 && liveCount != len(markers) && !s.hasRollbackRemovedParts(t, live) {
		s.fail("P2 atomicity", "%d of the %d markers of transaction %v are live", liveCount, len(markers), t.id)
	}
	// If the primary's history is kept, the fault has lost the earlier commits, and not the promotion.
	if t.isAcknowledged && liveCount == 0 && fork != nil && (loss.survivor == west || !isEarlier) {
		s.counts["checked loss window"]++
		s.checkLossWindow(t, s.monitor.timelines[fork.Id])
	}
}

// listCommittedParts returns the mutations of t whose markers are in versions, as one transaction for each commit timestamp.
func listCommittedParts(t *transaction, versions map[string]kv.Timestamp) (parts []*transaction) {
	timestampsByTag := map[byte]kv.Timestamp{}
	for _, key := range listMarkers(t) {
		timestampsByTag[getTag([]byte(key))] = versions[key]
	}
	for _, timestamp := range slices.Compact(slices.Sorted(maps.Values(timestampsByTag))) {
		if timestamp != 0 {
			mutations := slices.DeleteFunc(splitRangeDeletes(t.request.Mutations), func(m *pb.Mutation) bool { return timestampsByTag[getTag(m.Key)] != timestamp })
			parts = append(parts, &transaction{id: t.id, request: &pb.CommitRequest{Mutations: mutations}, timeline: t.timeline, commitTimestamp: timestamp, isPart: true})
		}
	}
	return parts
}

// recordRepeatedCall takes the response to a Commit or Resolve of a transaction from before the loss.
func (s *simulation) recordRepeatedCall(c *call) {
	loss := s.faults.historyLoss
	line := s.monitor.timelines[c.machine.instance.gatewayState.GetMode().GetTimeline()]
	loss.repeatedCalls = append(loss.repeatedCalls, repeatedCall{c, line})
}

// repeatedCall is a call after the loss for a transaction from before it.
type repeatedCall struct {
	*call
	// timeline is that of the node that has answered.
	timeline *timeline
}

// checkRepeatedCall requires a commit not to vanish, and an answer after the repair to agree with the kept history.
func (s *simulation) checkRepeatedCall(c repeatedCall, final *timeline, live map[string]kv.Timestamp, exported map[string]exportedMarker) {
	t, response := c.transaction, c.response
	timestamp := kv.Timestamp(cmp.Or(response.Commit.GetCommitTimestamp(), response.Resolve.GetCommitTimestamp()))
	isCommitted := response.Resolve.GetCommitted() || response.Commit != nil && response.Commit.HighestVote == 0
	isAborted := !isCommitted && (response.Resolve != nil || response.Error.GetAborted())
	if isCommitted || isAborted {
		s.counts["checked repeated call"]++
	}
	loss := s.faults.historyLoss
	followsRepair := c.timeline == final && !loss.isAmbiguous(final)
	// The third node can still answer for the original history, of which no replica need have anything above the cut.
	isDurable := isCommitted && (c.machine != loss.thirdNode || followsRepair || timestamp <= loss.cut)
	for _, key := range listMarkers(t) {
		version, isLive := live[key]
		_, isExported := exported[key]
		if followsRepair && (isCommitted && version != timestamp || isAborted && isLive) || isDurable && !isLive && !isExported {
			s.fail("P2 outcome", "node %d answered {%v} for transaction %v, whose marker %q has the version %v (exported: %t)",
				c.machine.settings.ID, response, t.id, key, version, isExported)
		}
	}
}

// replayOriginalHistory checks the calls from before the loss, the later reads of its snapshots, and all standby reads of its timeline.
func (s *simulation) replayOriginalHistory() {
	loss := s.faults.historyLoss
	if loss.shipped == nil {
		return
	}
	for _, t := range s.history.transactionOrder {
		if original := loss.earlier[t]; original != nil {
			for _, part := range listCommittedParts(t, loss.shipped.markers) {
				s.recordCommit(original, part.commitTimestamp, "a change batch")
			}
			loss.originalTransactions = append(loss.originalTransactions, original)
		}
	}
	reads, first := slices.Clone(s.history.reads[:loss.readCount]), s.monitor.timelineOrder[0]
	for _, c := range s.history.reads[loss.readCount:] {
		if _, point := c.getReadPoints(); point.Standby && s.monitor.timelines[point.Timeline] == first && loss.hasDivergedStandby() {
			if s.counts["standby read after lost history"]++; kv.Timestamp(point.Timestamp) > loss.shipped.getEnd() {
				s.fail("P5 standby read", "node %d read at {%v}, but the original history was shipped only up to %v", c.machine.settings.ID, point, loss.shipped.getEnd())
			}
			reads = append(reads, c)
		} else if loss.readsEarlierSnapshot(c) {
			reads = append(reads, c)
		}
	}
	s.replayTimeline(first, loss.shipped.getEnd(), loss.originalTransactions, reads)
}

// readsEarlierSnapshot reports whether c has read a snapshot that was opened before the loss, and must still have its rows.
func (loss *historyLoss) readsEarlierSnapshot(c *call) bool {
	_, point := c.getReadPoints()
	isPinned := point.Pinned && slices.ContainsFunc(loss.pinnedPoints, func(pinned *pb.ReadPoint) bool { return pinned.PinId == point.PinId })
	// A paused gateway finishes its reads when it resumes.
	wasInProgress := c.precedesLoss && !point.Standby && slices.ContainsFunc(loss.epochs, func(issued issuedEpoch) bool { return issued.epoch == kv.Timestamp(point.Timestamp).Epoch() })
	return loss.shipped != nil && (isPinned || wasInProgress)
}

// replayKeptHistory checks the calls since the loss against the history that final continues.
func (s *simulation) replayKeptHistory(final *timeline) {
	loss := s.faults.historyLoss
	reads := slices.DeleteFunc(slices.Clone(s.history.reads[loss.readCount:]), func(c *call) bool {
		_, point := c.getReadPoints()
		return point.Standby && loss.isAmbiguous(s.monitor.timelines[point.Timeline]) && !loss.isStandbyPrefix || loss.readsEarlierSnapshot(c)
	})
	for _, line := range s.monitor.timelineOrder {
		limit, _ := final.getSharedLimit(line)
		if !loss.isAmbiguous(line) || loss.isSecondHistoryKept() && line == loss.timelines[len(loss.timelines)-1] {
			s.replayTimeline(line, limit, loss.keptTransactions, reads)
		}
	}
}

// hasSecondHistory reports whether a node had the second history of an ambiguous timeline, or a prefix of both.
func (loss *historyLoss) hasSecondHistory(node origin) bool {
	if loss.isAmbiguous(node.timeline) {
		return node.followsLoss && (node.site == east || loss.isStandbyPrefix)
	}
	return loss.isSecondHistoryKept()
}

// isOriginal reports whether d, which is on an ambiguous timeline, must be a part of the original history.
// A diverged standby confirms only that, so until the repair the primary needs a lifted lag limit to deliver the second.
func (loss *historyLoss) isOriginal(d *delivery) bool {
	return !loss.hasSecondHistory(d.origin) || loss.isAmbiguous(d.timeline) && loss.hasDivergedStandby() && !d.wasLimitLifted
}

// isOnOtherHistory reports whether the replicas that refused r's token, which is on line, may lack that token's history.
func (loss *historyLoss) isOnOtherHistory(r refusal, line *timeline) bool {
	if !loss.isAmbiguous(line) || !r.followsLoss || r.position.Timestamp <= loss.commonEnd {
		return false
	}
	if loss.isOriginal(r.delivery) {
		return loss.hasSecondHistory(r.origin) && !loss.isStandbyPrefix
	}
	return !loss.hasSecondHistory(r.origin)
}
