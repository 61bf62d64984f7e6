package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// settleConcurrency bounds the entries of a batch, and those that it overtakes.
const settleConcurrency = 128

// ErrNoSuchEntry is the refusal of an unknown ID.
var ErrNoSuchEntry = errors.New("the reconciliation log has no such entry")

// Settle applies or dismisses entries. Each succeeds or fails on its own, but an unknown outcome fails the request.
func (log Log) Settle(ctx context.Context, request *pb.SettleLostTransactionsRequest) (*pb.SettleLostTransactionsResponse, error) {
	if request.State != pb.LostTransaction_APPLIED && request.State != pb.LostTransaction_DISMISSED {
		return nil, InvalidRequestError{fmt.Errorf("state is %v, and must be APPLIED or DISMISSED", request.State)}
	}
	if len(request.Ids) > MaxPageSize {
		return nil, InvalidRequestError{fmt.Errorf("the request has %d IDs, and the limit is %d", len(request.Ids), MaxPageSize)}
	}
	if request.OnlyUnaffected && request.Overwrite {
		return nil, InvalidRequestError{errors.New("only_unaffected excludes overwrite")}
	}
	unchecked, err := getRangeAfter(request.CheckedUpTo)
	if err != nil {
		return nil, err
	}
	if err := log.CheckTimeline(request.Timeline); err != nil {
		return nil, err
	}
	pass := &settlePass{log: log, request: request, blockers: NewBlockers(request), previewedValues: PreviewedRows{}}
	pass.previewedValues.Add(request.PreviewedRows)
	if pass.isApplying() && log.MayLackDismissals && !request.Overwrite {
		timelines, err := log.GetTimelines(ctx)
		if err != nil {
			return nil, err
		}
		// A switchover does not wait until the commits that an earlier failover has lost are merged.
		for _, timeline := range timelines {
			if !timeline.Lossless {
				pass.unconfirmedFork = timeline.ForkTimestamp
			}
		}
	}
	if prefixes := pass.selectEntries(); len(prefixes) > 0 {
		keys := kv.Range{Start: slices.MinFunc(prefixes, bytes.Compare), End: kv.PrefixRange(slices.MaxFunc(prefixes, bytes.Compare)).End}
		if pass.isApplying() {
			keys.Start = slices.MinFunc([][]byte{keys.Start, unchecked.Start}, bytes.Compare)
			err = pass.applyInOrder(ctx, keys)
		} else {
			err = log.scanEntries(ctx, keys, func(page []*pb.LostTransaction) error { return pass.settleEntries(ctx, page) })
		}
		if err != nil {
			return nil, err
		}
	}
	// The results hold only on log.Timeline, and its end is no refusal of an entry.
	if _, err := log.FetchReadPoint(ctx); err != nil {
		return nil, err
	}
	response := &pb.SettleLostTransactionsResponse{Errors: make([]string, len(request.Ids)), PreviewedRows: slices.Collect(maps.Values(pass.previewedValues))}
	for index, err := range pass.results {
		response.Errors[index] = status.Convert(err).Message()
	}
	return response, ctx.Err()
}

// settlePass serves one request by scanning the log in commit order.
// It settles entries concurrently, except applies that share a key.
type settlePass struct {
	log     Log
	request *pb.SettleLostTransactionsRequest
	// results is parallel to request.Ids, and resultIndexes maps an entry's ID to its element.
	results         []error
	resultIndexes   map[string]int
	blockers        *Blockers
	previewedValues PreviewedRows
	// needsAppliedEntries is false if all entries are of one history. Those that are applied then block nothing, and take no memory.
	needsAppliedEntries bool
	// decidedCopies maps the ID of an undecided entry that has not been joined to the entry of its commit.
	decidedCopies map[string]entryID
	// unconfirmedFork is the fork that may have lost dismissals of the entries of lower forks, or zero.
	unconfirmedFork uint64
}

func (p *settlePass) isApplying() bool { return p.request.State == pb.LostTransaction_APPLIED }

func (p *settlePass) isSelected(entry *pb.LostTransaction) bool {
	_, isSelected := p.resultIndexes[entry.Id]
	return isSelected
}

// selectEntries returns the key prefixes of the valid IDs of the request.
func (p *settlePass) selectEntries() (prefixes [][]byte) {
	p.results, p.resultIndexes = make([]error, len(p.request.Ids)), map[string]int{}
	for index, text := range p.request.Ids {
		id, err := parseEntryID(text)
		if _, isRepeated := p.resultIndexes[id.String()]; err == nil && isRepeated {
			err = errors.New("the request names the entry twice")
		}
		if p.results[index] = err; err == nil {
			p.results[index], p.resultIndexes[id.String()], prefixes = ErrNoSuchEntry, index, append(prefixes, id.getPrefix())
		}
	}
	return prefixes
}

// extendToEarlierCommits extends keys to every earlier commit of a selected request. None precedes the epoch of its ID.
func (p *settlePass) extendToEarlierCommits(keys kv.Range) kv.Range {
	for _, text := range p.request.Ids {
		if id, err := parseEntryID(text); err == nil {
			keys.Start = slices.MinFunc([][]byte{keys.Start, entryID{timestamp: id.transaction.Epoch().Timestamp()}.getPrefix()}, bytes.Compare)
		}
	}
	return keys
}

// applyInOrder applies the selected entries, which are in keys.
func (p *settlePass) applyInOrder(ctx context.Context, keys kv.Range) error {
	indexed := keys
	if p.request.CheckedUpTo == "" {
		indexed = KeyRange()
	}
	if !p.request.DryRun {
		if err := p.log.joinRepeatedCommits(ctx, p.extendToEarlierCommits(indexed)); err != nil {
			return fmt.Errorf("join the entries of repeated requests: %w", err)
		}
	}
	var index OrderIndex
	finder := newSplitFinder()
	var firstPending, lastApplied, lastSelected position
	origins := map[settledOrigin]bool{}
	err := p.log.scanEntries(ctx, indexed, func(page []*pb.LostTransaction) error {
		index.AddPage(page)
		for _, entry := range page {
			finder.addEntry(entry)
			origins[getOrigin(entry, pb.LostTransaction_APPLIED)] = true
			current := getPosition(entry)
			if p.isSelected(entry) && lastSelected.isBefore(current) {
				lastSelected = current
			}
			if entry.State == pb.LostTransaction_PENDING && (firstPending == position{} || current.isBefore(firstPending)) {
				firstPending = current
			}
			if entry.State == pb.LostTransaction_APPLIED && lastApplied.isBefore(current) {
				lastApplied = current
			}
		}
		return nil
	})
	p.decidedCopies, p.needsAppliedEntries = map[string]entryID{}, len(origins) > 1 || len(index.Groups) > 1
	for _, split := range finder.decided {
		p.decidedCopies[split.source.String()] = split.target
	}
	isOvertaken := firstPending != (position{}) && firstPending.isBefore(lastApplied)
	if err == nil && p.request.CheckedUpTo == "" && isOvertaken && !p.request.DryRun {
		err = p.recordMissingPositions(ctx, index.Groups)
	}
	for _, group := range index.Groups {
		if err != nil || group.Number > lastSelected.group {
			break
		}
		groupKeys := group.getKeys(indexed)
		if group.Number == lastSelected.group && bytes.Compare(keys.End, groupKeys.End) < 0 && bytes.Compare(keys.End, groupKeys.Start) > 0 {
			groupKeys.End = keys.End
		}
		err = p.scanGroup(ctx, groupKeys, group.Number, p.settleEntries)
	}
	return err
}

// recordMissingPositions makes the receipts name each applied entry that has overtaken a pending one. They
// may not if a release before deployment version 3 has applied it, or if it is from a backup. groups cover the whole log.
func (p *settlePass) recordMissingPositions(ctx context.Context, groups []OrderGroup) error {
	pending := NewBlockers(nil)
	visit := func(ctx context.Context, entries []*pb.LostTransaction) error {
		for _, entry := range entries {
			if entry.State == pb.LostTransaction_PENDING {
				pending.Add(entry, entry.State)
			} else if entry.State == pb.LostTransaction_APPLIED && pending.Check(entry) != nil {
				if err := p.log.recordPosition(ctx, entry); err != nil {
					return fmt.Errorf("record the position of the applied entry %s: %w", entry.Id, err)
				}
			}
		}
		return nil
	}
	for _, group := range groups {
		if err := p.scanGroup(ctx, group.getKeys(KeyRange()), group.Number, visit); err != nil {
			return err
		}
	}
	return nil
}

// scanGroup passes the entries of an order group in keys to visit in commit order, with those beyond keys that precede a selected one.
func (p *settlePass) scanGroup(ctx context.Context, keys kv.Range, group int64, visit func(context.Context, []*pb.LostTransaction) error) error {
	for sorter := (Sorter{Group: group}); ; {
		if err := p.log.scanEntries(ctx, keys, func(page []*pb.LostTransaction) error { return visit(ctx, sorter.AddPage(page)) }); err != nil {
			return err
		}
		end := p.findDeferredEnd(sorter)
		if bytes.Compare(end, keys.End) <= 0 {
			return visit(ctx, sorter.Flush())
		}
		keys = kv.Range{Start: keys.End, End: end}
	}
}

// findDeferredEnd returns the key up to which entries can precede one that is still to be applied, or nil.
func (p *settlePass) findDeferredEnd(sorter Sorter) []byte {
	for _, entry := range slices.Backward(sorter.deferred) {
		if p.isSelected(entry) {
			return entryID{timestamp: kv.Timestamp(entry.CommitTimestamp) + 1}.getPrefix()
		}
	}
	return nil
}

func (p *settlePass) settleEntries(ctx context.Context, entries []*pb.LostTransaction) (err error) {
	if p.isApplying() {
		if p.log, err = p.log.withLostRangeDeletes(ctx, entries); err != nil {
			return err
		}
	}
	if p.request.DryRun {
		return p.previewEntries(ctx, entries)
	}
	for len(entries) > 0 {
		var batch []*pb.LostTransaction
		batch, entries = p.selectBatch(entries)
		if err := p.settleBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// recordState takes the state in which the pass leaves entry.
func (p *settlePass) recordState(entry *pb.LostTransaction, state pb.LostTransaction_State) {
	if p.isApplying() && (state != pb.LostTransaction_APPLIED || p.needsAppliedEntries) {
		p.blockers.Add(entry, state)
	}
}

// selectBatch returns the entries that can be settled next, concurrently, and those that must wait for them.
// An entry overtakes a waiting one unless they share a key, so a hot key delays only its own entries.
func (p *settlePass) selectBatch(entries []*pb.LostTransaction) (batch, waiting []*pb.LostTransaction) {
	// mayOvertake has the keys of batch and waiting. It is true for a key that only waiting entries write, all commutatively.
	mayOvertake := map[string]bool{}
	isBlocked := func(mutation *pb.Mutation) bool {
		isFree, isWritten := mayOvertake[string(mutation.Key)]
		return isWritten && (!isFree || !isCommutative(mutation))
	}
	for ; len(entries) > 0 && max(len(batch), len(waiting)) < settleConcurrency; entries = entries[1:] {
		entry := entries[0]
		// A settled entry waits too, or it would count as earlier than those that wait.
		isWaiting := p.isApplying() && slices.ContainsFunc(entry.Mutations, isBlocked)
		switch {
		case isWaiting:
			waiting = append(waiting, entry)
		case p.admitEntry(entry):
			batch = append(batch, entry)
		default:
			p.recordState(entry, entry.State)
			continue
		}
		for _, mutation := range entry.Mutations {
			mayOvertake[string(mutation.Key)] = isWaiting && isCommutative(mutation) && !isBlocked(mutation) && !requiresUnaffected(p.request)
		}
	}
	return batch, append(waiting, entries...)
}

// admitEntry reports whether the request names entry and nothing refuses it. It records a refusal.
func (p *settlePass) admitEntry(entry *pb.LostTransaction) bool {
	index, isSelected := p.resultIndexes[entry.Id]
	if !isSelected {
		return false
	}
	p.results[index] = cmp.Or(checkEntry(entry, p.request.State), p.checkDecidedCopy(entry), p.checkLostDismissal(entry), p.blockers.Check(entry))
	return p.results[index] == nil
}

// checkDecidedCopy returns an error if applying entry could apply its transaction twice.
func (p *settlePass) checkDecidedCopy(entry *pb.LostTransaction) error {
	if decided, isFound := p.decidedCopies[entry.Id]; isFound {
		return fmt.Errorf("entry %v has the same transaction; they are joined once the other site has exported its lost commits", decided)
	}
	return nil
}

// checkLostDismissal returns an error if the other site may hold a dismissal of entry.
func (p *settlePass) checkLostDismissal(entry *pb.LostTransaction) error {
	if entry.ForkTimestamp < p.unconfirmedFork {
		return errors.New("the entry is from before the last failover, so the old primary may have dismissed it; rejoin that site first, or pass the entry's ID with --allow-affected --overwrite")
	}
	return nil
}

// isCommutative holds for an Add without bounds.
func isCommutative(mutation *pb.Mutation) bool {
	return mutation.Kind == pb.Mutation_ADD && mutation.Minimum == nil && mutation.Maximum == nil
}

// settleBatch returns an error if the outcome for an entry is unknown, because its result would mean that nothing was done.
// So it does after an outage of log.RetryTimeout, which each later batch would wait for again.
func (p *settlePass) settleBatch(ctx context.Context, batch []*pb.LostTransaction) error {
	tasks := make([]func(context.Context), len(batch))
	for index, entry := range batch {
		tasks[index] = func(ctx context.Context) {
			p.results[p.resultIndexes[entry.Id]] = p.log.settleEntry(ctx, entry, p.request)
		}
	}
	p.log.getScheduler().RunAll(ctx, tasks)
	for _, entry := range batch {
		err := p.results[p.resultIndexes[entry.Id]]
		if _, isUnknown := errors.AsType[unknownOutcomeError](err); isUnknown {
			return fmt.Errorf("entry %s may have been %s: %w", entry.Id, strings.ToLower(p.request.State.String()), err)
		}
		if isInterruption(err) {
			return fmt.Errorf("entry %s was not %s: %w", entry.Id, strings.ToLower(p.request.State.String()), err)
		}
		state := pb.LostTransaction_PENDING
		if concurrent, isSettled := errors.AsType[settledConcurrentlyError](err); isSettled {
			state = concurrent.state
		} else if err == nil {
			state = p.request.State
		}
		p.recordState(entry, state)
	}
	return nil
}
