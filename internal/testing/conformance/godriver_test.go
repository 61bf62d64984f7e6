//go:build slow

package conformance

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

var errApplication = errors.New("the step fail has run")

var errorNames = map[error]string{
	client.ErrConflict: "conflict", client.ErrConditionFailed: "condition_failed", client.ErrThrottled: "throttled",
	client.ErrSnapshotExpired: "snapshot_expired", client.ErrLimitExceeded: "limit_exceeded", client.ErrOutcomeUnknown: "outcome_unknown",
	client.ErrInvalidArgument: "invalid_argument", client.ErrUnavailable: "unavailable", client.ErrPermissionDenied: "permission_denied",
	client.ErrHistoryExpired: "history_expired", client.ErrHistoryDiverged: "history_diverged", client.ErrClosed: "closed", errApplication: "application",
	client.ErrStandbyBehind: "standby_behind", client.ErrImmutable: "immutable",
}

// goDriver is the driver of the Go client.
type goDriver struct {
	database *client.Client
	// mutex guards snapshots and stdout.
	mutex     sync.Mutex
	snapshots map[int64]*client.Snapshot
}

func runGoDriver() {
	g := &goDriver{snapshots: make(map[int64]*client.Snapshot)}
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var call request
		if err := decoder.Decode(&call); err != nil {
			log.Fatal(err)
		}
		go g.answerRequest(call)
	}
}

func (g *goDriver) answerRequest(call request) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(call.TimeoutMs)*time.Millisecond)
	defer cancel()
	reply := response{ID: call.ID}
	if err := g.runRequest(ctx, call, &reply); err != nil {
		reply.Message = err.Error()
		if failure, isTyped := errors.AsType[*client.Error](err); isTyped {
			err, reply.Key = failure.Kind, failure.Key
		}
		reply.Error = cmp.Or(errorNames[err], "unexpected")
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := json.NewEncoder(os.Stdout).Encode(reply); err != nil {
		log.Print(err)
	}
}

func (g *goDriver) runRequest(ctx context.Context, call request, reply *response) (err error) {
	var result client.Result
	switch call.Op {
	case "open":
		g.database, err = client.Open(ctx, client.Config{
			Endpoints: call.Endpoints, CAFile: call.CAFile, CertificateFile: call.CertificateFile, Token: call.Token,
			RetryTimeout: time.Duration(call.TimeoutMs) * time.Millisecond,
		})
		return err
	case "close":
		return g.database.Close()
	case "update":
		result, err = g.database.UpdateWithResult(ctx, func(txn *client.Txn) error { return runTransaction(txn, call.Steps, reply) })
	case "commit":
		result, err = g.database.Commit(ctx, buildOneShot(call.Steps))
	case "view":
		view := g.database.View
		if call.Standby {
			view = func(ctx context.Context, read func(*client.Txn) error) error {
				return g.database.ViewStandbyWithMaxAge(ctx, call.getMaxAge(), read)
			}
		}
		return view(ctx, func(txn *client.Txn) error {
			defer func() { reply.position = convertReadPoint(txn.ReadPoint()) }()
			return runTransaction(txn, call.Steps, reply)
		})
	case "wait_for_standby":
		_, err = g.database.WaitForStandby(ctx, client.Result{CommitTimestamp: client.Timestamp(call.Timestamp), Timeline: client.TimelineID(call.Timeline)})
		return err
	case "get_shard_count":
		reply.Count = g.database.ShardCount()
		return nil
	case "find_lost":
		return g.findLostTransactions(ctx, call, reply)
	case "watch":
		return g.readFeed(ctx, call, reply)
	default:
		return g.runSnapshotRequest(ctx, call, reply)
	}
	reply.position, reply.TransactionID = position{uint64(result.CommitTimestamp), uint64(result.Timeline)}, result.TransactionID[:]
	if result.Durability != client.DurabilityDefault {
		reply.Durability = result.Durability.String()
	}
	return err
}

func (call request) getMaxAge() time.Duration {
	if call.AnyAge {
		return client.AnyAge
	}
	return time.Duration(call.MaxAgeMs) * time.Millisecond
}

func convertReadPoint(point client.ReadPoint) position {
	return position{uint64(point.Timestamp), uint64(point.Timeline)}
}

func (g *goDriver) runSnapshotRequest(ctx context.Context, call request, reply *response) (err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	snapshot := g.snapshots[call.Snapshot]
	switch call.Op {
	case "open_snapshot":
		if snapshot, err = g.database.OpenSnapshot(ctx, client.SnapshotOptions{Standby: call.Standby, MaxAge: call.getMaxAge()}); err == nil {
			g.snapshots[call.ID], reply.position = snapshot, convertReadPoint(snapshot.ReadPoint())
		}
		return err
	case "close_snapshot":
		return snapshot.Close()
	}
	for _, current := range call.Steps {
		if current.Op == "scan" {
			err = reply.recordScan(snapshot.Scan(ctx, current.getRange()))
		} else {
			_, err = reply.recordGet(current.Keys, func(keys [][]byte) ([]client.Value, error) { return snapshot.GetMany(ctx, keys) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func convertMutations(mutations []client.Mutation) (steps []step) {
	names := map[client.MutationKind]string{client.MutationPut: "put", client.MutationDelete: "delete", client.MutationAdd: "add"}
	for _, mutation := range mutations {
		steps = append(steps, step{Op: names[mutation.Kind], Key: mutation.Key, Value: mutation.Value, Amount: mutation.Amount})
	}
	return steps
}

func (g *goDriver) findLostTransactions(ctx context.Context, call request, reply *response) error {
	names := map[client.LostState]string{client.LostPending: "pending", client.LostApplied: "applied", client.LostDismissed: "dismissed"}
	var ids []client.TransactionID
	for _, id := range call.TransactionIDs {
		ids = append(ids, client.TransactionID(id))
	}
	lookup, err := g.database.FindLostTransactions(ctx, ids...)
	for _, lost := range lookup.Transactions {
		reply.Transactions = append(reply.Transactions, feedTransaction{TransactionID: lost.ID[:], Mutations: convertMutations(lost.Mutations), State: names[lost.State]})
	}
	reply.IncompleteReason = lookup.IncompleteReason
	return err
}

func (g *goDriver) readFeed(ctx context.Context, call request, reply *response) error {
	after := client.ReadPoint{Timestamp: client.Timestamp(call.Timestamp), Timeline: client.TimelineID(call.Timeline)}
	for batch, err := range g.database.Watch(ctx, client.WatchOptions{After: after, Prefix: call.Prefix}) {
		if err != nil {
			return err
		}
		for _, transaction := range batch.Transactions {
			converted := feedTransaction{Timestamp: uint64(transaction.Timestamp), TransactionID: transaction.ID[:], Mutations: convertMutations(transaction.Mutations)}
			if reply.Transactions = append(reply.Transactions, converted); len(reply.Transactions) == call.Count {
				return nil
			}
		}
	}
	return nil
}

func runTransaction(txn *client.Txn, steps []step, reply *response) (err error) {
	reply.Reads = nil
	for _, current := range steps {
		switch current.Op {
		case "get":
			_, err = reply.recordGet(current.Keys, txn.GetMany)
		case "get_for_update":
			_, err = reply.recordGet(current.Keys, txn.GetManyForUpdate)
		case "scan":
			err = reply.recordScan(txn.Scan(current.getRange()))
		case "append":
			var values []client.Value
			if values, err = reply.recordGet([][]byte{current.Key}, txn.GetMany); err == nil {
				txn.Put(current.Key, slices.Concat(values[0].Data, current.Value))
			}
		case "sleep":
			time.Sleep(time.Duration(current.DurationMs) * time.Millisecond)
		case "fail":
			err = errApplication
		default:
			applyMutation(txn, current)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func buildOneShot(steps []step) *client.OneShot {
	oneShot := new(client.OneShot)
	for _, current := range steps {
		switch current.Op {
		case "require_absent":
			oneShot.RequireAbsent(current.Key)
		case "require_present":
			oneShot.RequirePresent(current.Key)
		case "require_value":
			oneShot.RequireValue(current.Key, current.Value)
		case "require_version":
			oneShot.RequireVersion(current.Key, client.Timestamp(current.Version))
		default:
			applyMutation(oneShot, current)
		}
	}
	return oneShot
}

// writeBuffer is a client.Txn or a client.OneShot.
type writeBuffer interface {
	Put(key, value []byte)
	Delete(key []byte)
	DeleteRange(keyRange client.Range)
	Add(key []byte, amount int64)
	AddBounded(key []byte, amount, minimum, maximum int64)
	SetDurability(durability client.Durability)
}

func applyMutation(writes writeBuffer, mutation step) {
	switch {
	case mutation.Op == "put":
		writes.Put(mutation.Key, mutation.Value)
	case mutation.Op == "delete":
		writes.Delete(mutation.Key)
	case mutation.Op == "delete_range":
		writes.DeleteRange(mutation.getRange())
	case mutation.Op == standbyDurabilityStep.Op:
		writes.SetDurability(client.DurabilityStandby)
	case mutation.Bounded:
		writes.AddBounded(mutation.Key, mutation.Amount, mutation.Minimum, mutation.Maximum)
	default:
		writes.Add(mutation.Key, mutation.Amount)
	}
}

func (s step) getRange() client.Range {
	keyRange := client.Range{Start: s.Start, End: s.End, Limit: s.Limit, Reverse: s.Reverse}
	if s.Shard != nil {
		return keyRange.InShard(*s.Shard)
	}
	return keyRange
}

func (r *response) recordGet(keys [][]byte, getMany func([][]byte) ([]client.Value, error)) ([]client.Value, error) {
	values, err := getMany(keys)
	var rows []row
	for index, value := range values {
		if value.Found {
			rows = append(rows, row{keys[index], value.Data, uint64(value.Version)})
		}
	}
	r.Reads = append(r.Reads, rows)
	return values, err
}

func (r *response) recordScan(scan iter.Seq2[client.Row, error]) error {
	var rows []row
	for scanned, err := range scan {
		if err != nil {
			return err
		}
		rows = append(rows, row{scanned.Key, scanned.Value, uint64(scanned.Version)})
	}
	r.Reads = append(r.Reads, rows)
	return nil
}
