package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

// applyFaultKinds interrupt the commits of `reconcile apply`.
var applyFaultKinds = []faultKind{
	{"crash", (*simulation).crashNode},
	{"site crash", (*simulation).crashSite},
	{"pause", (*simulation).pauseNode},
	{"partition", (*simulation).partitionNodes},
	{"unreliable network", (*simulation).degradeNetwork},
}

// processKey is the context key of the process that runs a reconcile.Log method.
type processKey struct{}

func getProcess(ctx context.Context) *process { return ctx.Value(processKey{}).(*process) }

func newProcessContext(parent context.Context, p *process) context.Context {
	return context.WithValue(parent, processKey{}, p)
}

// processScheduler is a reconcile.Scheduler in virtual time.
type processScheduler struct{ sim *simulation }

func (scheduler processScheduler) RunAll(ctx context.Context, tasks []func(context.Context)) {
	runningCount := len(tasks)
	for _, task := range tasks {
		scheduler.sim.startProcess(func(p *process) {
			task(newProcessContext(ctx, p))
			runningCount--
		})
	}
	for runningCount > 0 {
		scheduler.Sleep(ctx, time.Millisecond)
	}
}

func (processScheduler) Sleep(ctx context.Context, duration time.Duration) {
	getProcess(ctx).sleep(duration)
}

func (scheduler processScheduler) Now() time.Duration { return scheduler.sim.now }

func (scheduler processScheduler) Random() uint64 { return scheduler.sim.random.Uint64() }

// openReconciliationLog returns the log as the Admin service of i uses it.
func (i *instance) openReconciliationLog() reconcile.Log {
	call := func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		if !i.isRunning() {
			return nil, errors.New("the node has crashed")
		}
		response := i.callInternally(getProcess(ctx), request)
		if response == nil {
			return nil, context.DeadlineExceeded
		}
		if response.Error == nil {
			return response, nil
		}
		failure, err := status.New(codes.Unknown, response.Error.Message).WithDetails(response.Error)
		if err != nil {
			return nil, err
		}
		return nil, failure.Err()
	}
	getTimelines := func(context.Context) ([]*wire.Timeline, error) { return i.node.Agent.GetState().Timelines, nil }
	state := i.node.Agent.GetState()
	return reconcile.Log{
		Call: call, GetTimelines: getTimelines, Scheduler: processScheduler{i.machine.sim},
		ShardCount: len(state.Shards), Timeline: state.GetClientTimeline(), RetryTimeout: timing.DefaultRetryTimeout,
	}
}

// applyEntries is a last phase in which two operators run `reconcile apply --all` at once amid faults, and one repeats it afterwards.
func (s *simulation) applyEntries(p *process, before finalState) {
	c := &client{sim: s, process: p, knowsMembers: true, primarySite: s.waitForRoles(p)}
	request := &pb.SettleLostTransactionsRequest{State: pb.LostTransaction_APPLIED}
	// The remaining runs name the entries by their IDs.
	flags := drawElement(s, "--all --include-inserts", "--all --include-inserts --overwrite", "")
	request.OnlyUnaffected, request.OverwriteUnconditional, request.IncludeInserts = flags != "", strings.HasSuffix(flags, "--overwrite"), flags != ""
	for _, entry := range s.decodeEntries(before) {
		request.Ids = append(request.Ids, entry.Id)
	}
	applyAll := func(ctx context.Context) {
		if i := s.drawMachine(c.primarySite).instance; i != nil {
			response, err := i.openReconciliationLog().Settle(ctx, request)
			i.machine.logger.Info("applied the entries", "response", response, "error", err)
		}
	}
	injectFaults := func(ctx context.Context) {
		for range 3 {
			getProcess(ctx).sleep(s.drawDuration(0, 100*time.Millisecond))
			s.injectFault(drawElement(s, applyFaultKinds...))
		}
	}
	ctx := newProcessContext(context.Background(), p)
	if request.OnlyUnaffected {
		s.checkInsertsAreSkipped(ctx, c.primarySite, before, request)
	}
	s.faults.healTime = 0
	processScheduler{s}.RunAll(ctx, []func(context.Context){applyAll, applyAll, injectFaults})
	s.healFaults()
	s.waitUntil(p, "progress of apply", func() error {
		applyAll(ctx)
		after, err := s.compareReplicas(c)
		if err != nil {
			s.releaseSnapshots(c.primarySite)
			return err
		}
		s.checkAppliedRows(before, after)
		return s.checkEntryStates(after, request)
	})
}

// checkInsertsAreSkipped requires that request, without include_inserts, would create no row.
func (s *simulation) checkInsertsAreSkipped(ctx context.Context, site string, before finalState, request *pb.SettleLostTransactionsRequest) {
	request = request.CloneVT()
	request.IncludeInserts, request.DryRun = false, true
	response, err := s.listMembers(site)[0].instance.openReconciliationLog().Settle(ctx, request)
	if err != nil {
		s.fail("P8 apply", "a dry run without faults has returned %v", err)
	}
	exists := map[string]bool{}
	for _, row := range before.rows {
		exists[string(row.Key)] = true
	}
	createsRow := func(mutation *pb.Mutation) bool {
		return mutation.Kind != pb.Mutation_DELETE && !exists[string(mutation.Key)]
	}
	for index, entry := range s.decodeEntries(before) {
		if response.Errors[index] == "" && slices.ContainsFunc(entry.Mutations, createsRow) {
			s.fail("P8 apply", "the entry {%v} creates a row, and would be applied without include_inserts", entry)
		}
	}
}

// checkAppliedRows requires that each applied entry has taken effect whole, once and in commit order, and no other entry at all.
func (s *simulation) checkAppliedRows(before, after finalState) {
	expected := model{versions: map[string][]rowVersion{}}
	for _, row := range before.rows {
		expected.versions[string(row.Key)] = []rowVersion{{exists: true, value: row.Value}}
	}
	for _, entry := range s.decodeEntries(after) {
		if entry.State == pb.LostTransaction_APPLIED {
			expected.applyMutations(&pb.CommitRequest{Mutations: entry.Mutations}, 0)
		}
	}
	isEqual := func(a, b *pb.Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	if rows := expected.scanRows(kv.Range{}, kv.MaxTimestamp); !slices.EqualFunc(after.rows, rows, isEqual) {
		s.fail("P8 apply", "the rows are %v, expected %v", after.rows, rows)
	}
}

func isAdd(mutation *pb.Mutation) bool { return mutation.Kind == pb.Mutation_ADD }

// findChangedKeys returns the keys that clients have written on the timeline of final, and those of its entries whose range they have deleted.
func (s *simulation) findChangedKeys(final finalState) map[string]bool {
	isChanged := map[string]bool{}
	var deleted []kv.Range
	for _, t := range s.history.transactionOrder {
		if t.timeline != final.timeline || t.commitTimestamp == 0 {
			continue
		}
		deleted = append(deleted, t.deletedRanges...)
		for _, mutation := range t.request.Mutations {
			isChanged[string(mutation.Key)] = true
		}
	}
	for _, entry := range s.decodeEntries(final) {
		for _, mutation := range entry.Mutations {
			if slices.ContainsFunc(deleted, func(keys kv.Range) bool { return keys.Contains(mutation.Key) }) {
				isChanged[string(mutation.Key)] = true
			}
		}
	}
	return isChanged
}

// findReadKeys returns the keys of the entries of final on which a commit with writes on its timeline has depended. isMarked also has those that only share a range's mark.
func (s *simulation) findReadKeys(final finalState) (isRead, isMarked map[string]bool) {
	isRead, isMarked = map[string]bool{}, map[string]bool{}
	var ranges []kv.Range
	for _, t := range s.history.transactionOrder {
		if t.timeline != final.timeline || t.commitTimestamp == 0 || len(t.request.Mutations)+len(t.deletedRanges) == 0 {
			continue
		}
		for _, key := range listReadKeys(t.request) {
			isRead[string(key)] = true
		}
		for _, keys := range t.request.ReadRanges {
			ranges = append(ranges, kv.Range{Start: keys.Start, End: keys.End})
		}
	}
	for _, entry := range s.decodeEntries(final) {
		for _, mutation := range entry.Mutations {
			key := string(mutation.Key)
			isRead[key] = isRead[key] || slices.ContainsFunc(ranges, func(keys kv.Range) bool { return keys.Contains(mutation.Key) })
			isMarked[key] = isRead[key] || slices.ContainsFunc(ranges, func(keys kv.Range) bool { return mayCountAsRead(key, keys) })
		}
	}
	return isRead, isMarked
}

// hashTagPattern matches a key up to the end of its hash tag, which is the submatch.
var hashTagPattern = regexp.MustCompile(`^[^{]*\{([^}]*)\}`)

// mayCountAsRead reports whether a read of keys may block an entry that writes key. A range counts by its hash tag
// if it has only one, and otherwise by the first 12, 4 or 0 bytes that all its keys share. It uses no code of the read marks.
func mayCountAsRead(key string, keys kv.Range) bool {
	start := string(keys.Start)
	isShared := func(prefix string) bool {
		end := kv.PrefixRange([]byte(prefix)).End
		return len(end) == 0 || len(keys.End) > 0 && bytes.Compare(keys.End, end) <= 0
	}
	if rangeMatch := hashTagPattern.FindStringSubmatch(start); rangeMatch != nil && isShared(rangeMatch[0]) {
		keyMatch := hashTagPattern.FindStringSubmatch(key)
		return keyMatch != nil && keyMatch[1] == rangeMatch[1]
	}
	for _, length := range []int{12, 4} {
		if len(start) >= length && isShared(start[:length]) {
			return strings.HasPrefix(key, start[:length])
		}
	}
	return true
}

// checkEntryStates fails if an entry was applied that had to be skipped. It returns an error if one is pending without a reason.
func (s *simulation) checkEntryStates(after finalState, request *pb.SettleLostTransactionsRequest) (err error) {
	isChanged := s.findChangedKeys(after)
	isRead, isMarked := s.findReadKeys(after)
	var skipped []*pb.Mutation
	isBlocked := func(mutation *pb.Mutation) bool {
		return slices.ContainsFunc(skipped, func(earlier *pb.Mutation) bool {
			return bytes.Equal(earlier.Key, mutation.Key) && (request.OnlyUnaffected || !isAdd(earlier) || !isAdd(mutation))
		})
	}
	overwritesChange := func(mutation *pb.Mutation) bool {
		return (request.OnlyUnaffected || mutation.Kind == pb.Mutation_PUT) && isChanged[string(mutation.Key)]
	}
	// firstTimelines has the timeline of the first applied entry that writes a key.
	firstTimelines := map[string]uint64{}
	mayBeRefused := func(mutation *pb.Mutation) bool {
		return isBlocked(mutation) || isChanged[string(mutation.Key)] || mutation.Minimum != nil
	}
	for _, entry := range s.decodeEntries(after) {
		isIdempotent := !entry.GetConditional() && !slices.ContainsFunc(entry.Mutations, isAdd)
		mayOverwrite := request.OverwriteUnconditional && isIdempotent
		hasUnknownReads := request.OnlyUnaffected && entry.GetConditional() && !entry.ReadsOnlyWrittenKeys
		mayRepeatEntry := request.OnlyUnaffected && slices.ContainsFunc(entry.Mutations, func(mutation *pb.Mutation) bool {
			return cmp.Or(firstTimelines[string(mutation.Key)], entry.Timeline) != entry.Timeline
		})
		dependsOn := func(keys map[string]bool) bool {
			return request.OnlyUnaffected && !mayOverwrite && slices.ContainsFunc(entry.Mutations, func(mutation *pb.Mutation) bool { return keys[string(mutation.Key)] })
		}
		switch {
		case entry.State == pb.LostTransaction_PENDING:
			if entry.Complete && !hasUnknownReads && !mayRepeatEntry && !dependsOn(isMarked) && !slices.ContainsFunc(entry.Mutations, mayBeRefused) {
				err = fmt.Errorf("the entry {%v} is pending, although no client has changed its keys", entry)
			}
			skipped = append(skipped, entry.Mutations...)
			s.counts["skipped entry"]++
		case !entry.Complete || slices.ContainsFunc(entry.Mutations, isBlocked):
			s.fail("P8 apply", "the applied entry {%v} is incomplete, or follows a pending entry on one of its keys", entry)
		case !mayOverwrite && slices.ContainsFunc(entry.Mutations, overwritesChange):
			s.fail("P8 apply", "the entry {%v} has overwritten or repeated a client's write", entry)
		case hasUnknownReads || mayRepeatEntry && !isIdempotent:
			s.fail("P8 apply", "the entry {%v} was applied, although it may be a repeat or its reads may not hold", entry)
		case dependsOn(isRead):
			s.fail("P8 apply", "the entry {%v} was applied, although a commit since the fork has read one of its keys", entry)
		default:
			for _, mutation := range entry.Mutations {
				firstTimelines[string(mutation.Key)] = cmp.Or(firstTimelines[string(mutation.Key)], entry.Timeline)
			}
			s.counts["applied entry"]++
		}
	}
	return err
}

// callInternally runs request on the instance's gateway, outside the history. It returns nil after a timeout.
func (i *instance) callInternally(p *process, request *pb.Request) *pb.Response {
	return awaitResult(p, clientTimeout, func(complete func(*pb.Response)) {
		i.loops[actor.Gateway].Post(func() {
			i.node.Gateway.Submit(i.node.Gateway.NewCall(request, gateway.SinkFunc(complete), gateway.CallOptions{Internal: true}))
		})
	})
}
