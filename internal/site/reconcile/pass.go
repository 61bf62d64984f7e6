package reconcile

import (
	"bytes"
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
	pass := &settlePass{log: log, request: request, blockers: Blockers{}, batchKeys: map[string]bool{}}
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

	// batch has the entries that are settled next, concurrently.
	batch []*pb.LostTransaction
	// batchKeys has the keys that batch writes, and whether those writes commute.
	batchKeys map[string]bool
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
	defer p.settleBatch(ctx)
	for {
		entries, hasMore, err := p.log.readEntries(ctx, keys, defaultPageSize)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if index, isSelected := p.resultIndexes[entry.Id]; isSelected {
				p.addEntry(ctx, entry, &p.results[index])
			} else {
				p.skipEntry(entry)
			}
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

func (p *settlePass) addEntry(ctx context.Context, entry *pb.LostTransaction, result *error) {
	if len(p.batch) == settleConcurrency || p.isApplying() && p.dependsOnBatch(entry) {
		p.settleBatch(ctx)
	}
	if *result = checkEntry(entry, p.request.State); *result == nil {
		*result = p.blockers.Check(entry)
	}
	if *result != nil {
		p.skipEntry(entry)
		return
	}
	p.batch = append(p.batch, entry)
	for _, mutation := range entry.Mutations {
		p.batchKeys[string(mutation.Key)] = p.isCommutative(entry, mutation)
	}
}

func (p *settlePass) dependsOnBatch(entry *pb.LostTransaction) bool {
	return slices.ContainsFunc(entry.Mutations, func(mutation *pb.Mutation) bool {
		isCommutative, isInBatch := p.batchKeys[string(mutation.Key)]
		return isInBatch && (!isCommutative || !p.isCommutative(entry, mutation))
	})
}

// isCommutative holds for an Add without bounds. Without tombstones, even that needs a condition on its key.
func (p *settlePass) isCommutative(entry *pb.LostTransaction, mutation *pb.Mutation) bool {
	return mutation.Kind == pb.Mutation_ADD && mutation.Minimum == nil && mutation.Maximum == nil &&
		failover.HasTombstonesSince(p.timelines, kv.Timestamp(entry.ForkTimestamp))
}

func (p *settlePass) settleBatch(ctx context.Context) {
	tasks := make([]func(context.Context), len(p.batch))
	for index, entry := range p.batch {
		tasks[index] = func(ctx context.Context) {
			p.results[p.resultIndexes[entry.Id]] = p.log.settleEntry(ctx, entry, p.request)
		}
	}
	p.log.getScheduler().RunAll(ctx, tasks)
	for _, entry := range p.batch {
		if err := p.results[p.resultIndexes[entry.Id]]; err != nil && !errors.Is(err, errSettledConcurrently) {
			p.skipEntry(entry)
		}
	}
	p.batch = nil
	clear(p.batchKeys)
}
