package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// settleConcurrency bounds the entries of a batch, and those that it overtakes.
const settleConcurrency = 128

var errNoSuchEntry = errors.New("the reconciliation log has no such entry")

// Settle applies or dismisses entries. Each succeeds or fails on its own.
func (log Log) Settle(ctx context.Context, request *pb.SettleLostTransactionsRequest) (*pb.SettleLostTransactionsResponse, error) {
	if request.State != pb.LostTransaction_APPLIED && request.State != pb.LostTransaction_DISMISSED {
		return nil, InvalidRequestError{fmt.Errorf("state is %v, and must be APPLIED or DISMISSED", request.State)}
	}
	if len(request.Ids) > MaxPageSize {
		return nil, InvalidRequestError{fmt.Errorf("the request has %d IDs, and the limit is %d", len(request.Ids), MaxPageSize)}
	}
	unchecked, err := getRangeAfter(request.CheckedUpTo)
	if err != nil {
		return nil, err
	}
	pass := &settlePass{log: log, request: request, blockers: Blockers{}}
	if pass.timelines, err = log.GetTimelines(ctx); err != nil {
		return nil, err
	}
	if prefixes := pass.selectEntries(); len(prefixes) > 0 {
		keys := kv.Range{Start: slices.MinFunc(prefixes, bytes.Compare), End: kv.PrefixRange(slices.MaxFunc(prefixes, bytes.Compare)).End}
		if pass.isApplying() && bytes.Compare(unchecked.Start, keys.Start) < 0 {
			keys.Start = unchecked.Start
		}
		if err := pass.run(ctx, keys); err != nil {
			return nil, err
		}
	}
	response := &pb.SettleLostTransactionsResponse{Errors: make([]string, len(request.Ids))}
	for index, err := range pass.results {
		response.Errors[index] = status.Convert(err).Message()
	}
	return response, ctx.Err()
}

// settlePass serves one request in one pass over the log, which is in commit
// order. It settles entries concurrently, except those whose order matters.
type settlePass struct {
	log       Log
	request   *pb.SettleLostTransactionsRequest
	timelines []*wire.Timeline
	// results is parallel to request.Ids, and resultIndexes maps an entry's ID to its element.
	results       []error
	resultIndexes map[string]int
	blockers      Blockers
}

func (p *settlePass) isApplying() bool { return p.request.State == pb.LostTransaction_APPLIED }

// selectEntries returns the key prefixes of the valid IDs of the request.
func (p *settlePass) selectEntries() (prefixes [][]byte) {
	p.results, p.resultIndexes = make([]error, len(p.request.Ids)), map[string]int{}
	for index, text := range p.request.Ids {
		id, err := parseEntryID(text)
		if _, isRepeated := p.resultIndexes[id.String()]; err == nil && isRepeated {
			err = errors.New("the request names the entry twice")
		}
		if p.results[index] = err; err == nil {
			p.results[index], p.resultIndexes[id.String()], prefixes = errNoSuchEntry, index, append(prefixes, id.getPrefix())
		}
	}
	return prefixes
}

func (p *settlePass) run(ctx context.Context, keys kv.Range) error {
	for {
		entries, hasMore, err := p.log.readEntries(ctx, keys, defaultPageSize)
		if err != nil {
			return err
		}
		for rest := entries; len(rest) > 0; {
			var batch []*pb.LostTransaction
			batch, rest = p.selectBatch(rest)
			p.settleBatch(ctx, batch)
		}
		if !hasMore {
			return nil
		}
		rest, err := getRangeAfter(entries[len(entries)-1].Id)
		if err != nil {
			return err
		}
		keys.Start = rest.Start
	}
}

func (p *settlePass) skipEntry(entry *pb.LostTransaction) {
	if p.isApplying() && entry.State == pb.LostTransaction_PENDING {
		p.blockers.Add(entry)
	}
}

// selectBatch returns the entries that can be settled next, concurrently, and those that must wait for them.
// An entry overtakes a waiting one unless they share a key, so a hot key delays only its own entries.
func (p *settlePass) selectBatch(entries []*pb.LostTransaction) (batch, waiting []*pb.LostTransaction) {
	// writes has the keys of batch and waiting, and whether all writes to each commute.
	writes := map[string]bool{}
	for ; len(entries) > 0 && max(len(batch), len(waiting)) < settleConcurrency; entries = entries[1:] {
		entry := entries[0]
		switch {
		case p.isApplying() && entry.State == pb.LostTransaction_PENDING && p.dependsOnWrites(entry, writes):
			waiting = append(waiting, entry)
		case p.admitEntry(entry):
			batch = append(batch, entry)
		default:
			p.skipEntry(entry)
			continue
		}
		for _, mutation := range entry.Mutations {
			if isCommutative, isWritten := writes[string(mutation.Key)]; isCommutative || !isWritten {
				writes[string(mutation.Key)] = p.isCommutative(entry, mutation)
			}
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
	p.results[index] = cmp.Or(checkEntry(entry, p.request.State), p.blockers.Check(entry))
	return p.results[index] == nil
}

func (p *settlePass) dependsOnWrites(entry *pb.LostTransaction, writes map[string]bool) bool {
	return slices.ContainsFunc(entry.Mutations, func(mutation *pb.Mutation) bool {
		isCommutative, isWritten := writes[string(mutation.Key)]
		return isWritten && (!isCommutative || !p.isCommutative(entry, mutation))
	})
}

// isCommutative holds for an Add without bounds. Without tombstones, even that needs a condition on its key.
func (p *settlePass) isCommutative(entry *pb.LostTransaction, mutation *pb.Mutation) bool {
	return mutation.Kind == pb.Mutation_ADD && mutation.Minimum == nil && mutation.Maximum == nil &&
		failover.HasTombstonesSince(p.timelines, kv.Timestamp(entry.ForkTimestamp))
}

func (p *settlePass) settleBatch(ctx context.Context, batch []*pb.LostTransaction) {
	tasks := make([]func(context.Context), len(batch))
	for index, entry := range batch {
		tasks[index] = func(ctx context.Context) {
			p.results[p.resultIndexes[entry.Id]] = p.log.settleEntry(ctx, entry, p.request)
		}
	}
	p.log.getScheduler().RunAll(ctx, tasks)
	for _, entry := range batch {
		if err := p.results[p.resultIndexes[entry.Id]]; err != nil && !errors.Is(err, errSettledConcurrently) {
			p.skipEntry(entry)
		}
	}
}
