package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	checkedFeedCountName  = "checked feed transaction"
	divergedFeedCountName = "diverged feed"
	expiredFeedCountName  = "expired feed"
	remoteFeedCountName   = "feed reply from the other site"
)

func (s *simulation) observeChanges(from, to *machine, reply *wire.Changes) {
	if len(reply.Commits) > 0 && from.settings.Site != to.settings.Site {
		s.counts[remoteFeedCountName]++
	}
}

// checkFeeds must follow checkHistory, which completes the commit timestamps.
func (s *simulation) checkFeeds(p *process, consumers []*feedConsumer, final finalState) {
	var last kv.Timestamp
	for _, row := range final.rows {
		last = max(last, kv.Timestamp(row.Version))
	}
	for _, c := range consumers {
		deliveryCount := len(c.deliveries)
		c.rewinds, c.waitsUntilStalled, s.faults.healTime = false, true, s.now
		s.waitUntil(p, "progress of feeds", func() error {
			if len(c.deliveries) == deliveryCount || c.last == nil || c.last.position.Timestamp < last {
				return fmt.Errorf("a feed is at %+v, expected at least %v", c.last, last)
			}
			return nil
		})
		c.process.stop()
		c.checkAgainstFinalState(final, last)
		c.checkAgainstHistory(final, last)
	}
}

// checkAgainstFinalState requires the deliveries that lead to the consumer's last token to have exactly the live markers of their interval.
func (c *feedConsumer) checkAgainstFinalState(final finalState, last kv.Timestamp) {
	delivered, first := map[string]uint64{}, c.last
	for ; first.previous != nil; first = first.previous {
		for _, t := range first.transactions {
			for _, mutation := range t.Mutations {
				if isMarker(mutation.Key) && kv.Timestamp(t.Timestamp) <= last {
					delivered[string(mutation.Key)] += t.Timestamp
				}
			}
		}
	}
	for _, row := range final.rows {
		timestamp, isDelivered := delivered[string(row.Key)]
		if isMarker(row.Key) && (isDelivered || kv.Timestamp(row.Version) > first.position.Timestamp) && timestamp != row.Version {
			c.sim.fail("F3 token", "a feed from %+v has marker %q at %v, expected once at %v", first.position, row.Key, kv.Timestamp(timestamp), kv.Timestamp(row.Version))
		}
		delete(delivered, string(row.Key))
	}
	if len(delivered) > 0 {
		c.sim.fail("F3 token", "a feed continued after the lost markers %q", slices.Sorted(maps.Keys(delivered)))
	}
}

// sortCommits returns the committed ones of transactions in commit order.
func sortCommits(transactions []*transaction) []*transaction {
	commits := slices.DeleteFunc(slices.Clone(transactions), func(t *transaction) bool { return t.commitTimestamp == 0 })
	slices.SortStableFunc(commits, func(a, b *transaction) int {
		return cmp.Or(cmp.Compare(a.commitTimestamp, b.commitTimestamp), a.id.Compare(b.id))
	})
	return commits
}

func (c *feedConsumer) checkAgainstHistory(final finalState, last kv.Timestamp) {
	s, loss := c.sim, c.sim.faults.historyLoss
	keptCommits, originalCommits := sortCommits(s.history.transactionOrder), []*transaction(nil)
	if loss != nil && !loss.isRecovery {
		keptCommits, originalCommits = sortCommits(loss.keptTransactions), sortCommits(loss.originalTransactions)
	}
	compare := func(t *transaction, position kv.FeedPosition) int {
		return cmp.Or(cmp.Compare(t.commitTimestamp, position.Timestamp), t.id.Compare(position.ID), -1)
	}
	for _, d := range c.deliveries {
		line := s.monitor.timelines[d.position.Timeline]
		// A delayed request can start a timeline after the final state was read.
		_, laterFork := line.getSharedLimit(final.timeline)
		limit, fork := final.timeline.getSharedLimit(line)
		isOriginal := loss.isAmbiguous(line) && loss.isOriginal(d)
		// An operator who keeps the primary's history gives up what only the standby has.
		isGivenUp := isOriginal && loss.survivor == east && !loss.isStandbyPrefix
		if laterFork == nil && d.position.Timestamp > limit && !fork.GetLossless() && !s.keepsAllCommits(fork, line) &&
			!d.wasLimitLifted && !s.faults.hasUndetectableStandbyRevert && !isGivenUp {
			s.fail("F2 retraction", "a feed reached %+v, above the fork at %v", d.position, limit)
		}
		commits := keptCommits
		if isOriginal {
			commits = originalCommits
		} else if loss.isAmbiguous(line) && (!loss.isSecondHistoryKept() || d.position.Timestamp > limit) {
			// Nothing shows which commits the restored disks had in a history that was given up.
			continue
		}
		if d = d.joinReusedID(); d.previous == nil || d.position.NextFingerprint != 0 || line == final.timeline && d.position.Timestamp > last {
			continue
		}
		first, _ := slices.BinarySearchFunc(commits, d.previous.position, compare)
		end, _ := slices.BinarySearchFunc(commits, d.position, compare)
		c.checkDelivery(d, slices.DeleteFunc(slices.Clone(commits[min(first, end):end]), func(t *transaction) bool {
			limit, _ := line.getSharedLimit(t.timeline)
			return t.commitTimestamp > limit
		}))
	}
	for _, r := range c.refusals {
		s.checkRefusal(r)
	}
}

// joinReusedID returns d with the transactions of its predecessors that end within a reused ID. The order of requests
// with one ID and timestamp is not promised, so such a delivery is checked with each of its continuations.
func (d *delivery) joinReusedID() *delivery {
	joined := *d
	for joined.previous != nil && joined.previous.position.NextFingerprint != 0 {
		joined.previous, joined.transactions = joined.previous.previous, slices.Concat(joined.previous.transactions, joined.transactions)
	}
	return &joined
}

// checkRefusal requires the token to be above a forced fork of the refusing node's timeline, on a sibling of it, or from an abandoned branch.
func (s *simulation) checkRefusal(r refusal) {
	if r.delivery == nil {
		s.fail("F3 token", "a feed without a token got HISTORY_DIVERGED")
	}
	line := s.monitor.timelines[r.position.Timeline]
	if s.faults.historyLoss.isOnOtherHistory(r, line) || r.isFromAbandonedBranch(line) {
		return
	}
	limit, fork := r.timeline.getSharedLimit(line)
	reverseLimit, _ := line.getSharedLimit(r.timeline)
	if isSuccessor := line != r.timeline && reverseLimit != 0; isSuccessor && r.hasVoidLease {
		return
	}
	if isSibling := limit == 0 && fork == nil && reverseLimit == 0; !isSibling && (fork == nil || fork.Lossless || fork.KeepsAllCommits || r.position.Timestamp <= limit) {
		s.fail("F3 token", "the token %+v was refused on timeline %x, although it is above no fork", r.position, r.timeline.getID())
	}
}

// isFromAbandonedBranch reports whether the token is above the refusing node's fork of line, and was issued on another branch of line.
// Its proof can then have an incarnation that began above that fork, which the refusing site cannot distinguish from a rollback.
func (r refusal) isFromAbandonedBranch(line *timeline) bool {
	issuer, refuser := r.delivery.timeline, r.timeline
	limit, fork := refuser.getSharedLimit(line)
	depth := len(line.lineage)
	return fork != nil && r.position.Timestamp > limit && len(issuer.lineage) > depth && issuer.lineage[depth].Id != refuser.lineage[depth].Id
}

func (c *feedConsumer) checkDelivery(d *delivery, commits []*transaction) {
	var actual []string
	for _, t := range d.transactions {
		actual = append(actual, fmt.Sprintf("%v %x %s", kv.Timestamp(t.Timestamp), t.Id, describeMutations(t.Mutations, nil)))
	}
	c.sim.counts[checkedFeedCountName] += len(actual)
	sortReusedIDs(actual)
	expected := c.describeCommits(commits)
	if !slices.Equal(actual, expected) {
		c.sim.fail("F1 feed", "from %+v to %+v, a feed delivered %.400q, expected %.400q", d.previous.position, d.position, actual, expected)
	}
}

// describeCommits returns what the feed must deliver.
func (c *feedConsumer) describeCommits(commits []*transaction) (descriptions []string) {
	for _, t := range commits {
		if description := describeMutations(t.request.Mutations, c.prefix); description != "" {
			descriptions = append(descriptions, fmt.Sprintf("%v %v %s", t.commitTimestamp, t.id, description))
		}
	}
	sortReusedIDs(descriptions)
	return descriptions
}

// sortReusedIDs sorts each run of descriptions with one timestamp and ID, whose order is not promised.
func sortReusedIDs(descriptions []string) {
	getPosition := func(description string) []string { return strings.SplitN(description, " ", 3)[:2] }
	for first, end := 0, 0; first < len(descriptions); first = end {
		for end < len(descriptions) && slices.Equal(getPosition(descriptions[end]), getPosition(descriptions[first])) {
			end++
		}
		slices.Sort(descriptions[first:end])
	}
}

// describeMutations returns the net effect of the mutations under prefix, in key order.
func describeMutations(mutations []*pb.Mutation, prefix []byte) (description string) {
	effects := map[string]*pb.Mutation{}
	for _, mutation := range mutations {
		if previous := effects[string(mutation.Key)]; previous != nil && mutation.Kind == pb.Mutation_ADD {
			previous.Amount += mutation.Amount
		} else if bytes.HasPrefix(mutation.Key, prefix) {
			effects[string(mutation.Key)] = &pb.Mutation{Kind: mutation.Kind, Value: mutation.Value, Amount: mutation.Amount}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(effects)) {
		description += fmt.Sprintf("%v %s %d %08x; ", effects[key].Kind, key, effects[key].Amount, crc32.ChecksumIEEE(effects[key].Value))
	}
	return description
}
