package acceptance

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

// The key space. Every key has one of tagCount hash tags. The few keys under hotPrefix
// make transactions conflict. Cold keys are rarely written, so they are read from disk.
const (
	hotPrefix      = "hot/"
	tagCount       = 24
	registerCount  = 2
	accountCount   = 2
	memberCount    = 4
	coldKeyCount   = 200
	maxBalance     = math.MaxInt64
	coldValueBytes = 100
)

// attemptCounter makes the values and markers of all attempts distinct.
var attemptCounter atomic.Int64

// session runs the operations of one goroutine, one at a time.
type session struct {
	*recorder
	database    *client.Client
	clientIndex int
	// sites is for the requests that a Client never sends.
	sites  []apiSite
	random *rand.Rand
	// stopping ends with the workload. It interrupts pauses, and no call of the client.
	stopping context.Context
}

// chooseTag prefers low tags, so that some rows are much hotter than the rest.
func (s *session) chooseTag() int { return s.random.IntN(1 + s.random.IntN(tagCount)) }

func (s *session) chooseKey(prefix, kind string, count int) string {
	return fmt.Sprintf("%s{%d}/%s/%03d", prefix, s.chooseTag(), kind, s.random.IntN(count))
}

func (s *session) chooseRegister() string { return s.chooseKey(hotPrefix, "register", registerCount) }
func (s *session) chooseAccount() string  { return s.chooseKey(hotPrefix, "account", accountCount) }
func (s *session) chooseMember() string   { return s.chooseKey(hotPrefix, "set", memberCount) }
func (s *session) chooseColdKey() string  { return s.chooseKey("cold/", "row", coldKeyCount) }
func (s *session) chooseCounter() string  { return s.chooseKey("cold/", "counter", coldKeyCount) }

// getSiblingRange returns the range of all keys with the tag and kind of key.
func getSiblingRange(key string) client.Range {
	return client.PrefixRange([]byte(key[:strings.LastIndexByte(key, '/')+1]))
}

func (a *attempt) put(key string) {
	value := fmt.Sprint("attempt ", a.id)
	if !strings.HasPrefix(key, hotPrefix) {
		value += strings.Repeat(".", coldValueBytes)
	}
	a.mutate(history.Mutation{Kind: history.Put, Key: key, Value: value})
}

func (a *attempt) delete(key string) { a.mutate(history.Mutation{Kind: history.Delete, Key: key}) }

func (a *attempt) add(key string, amount int64, isBounded bool) {
	a.mutate(history.Mutation{Kind: history.Add, Key: key, Amount: amount, IsBounded: isBounded})
}

// putMarkers writes a marker with the hash tag of each mutation.
func (a *attempt) putMarkers() {
	for _, mutation := range a.Mutations {
		tag := mutation.Key[strings.IndexByte(mutation.Key, '{') : strings.IndexByte(mutation.Key, '}')+1]
		a.mutate(history.Mutation{Kind: history.Put, Key: fmt.Sprintf("%s%s/%d", history.MarkerPrefix, tag, a.id), Value: "x"})
	}
}

func (s *session) startOperation(name string) *history.Operation {
	return &history.Operation{Interval: history.Interval{Start: s.getTime()}, Name: name, ClientIndex: s.clientIndex}
}

// runAttempt records one run of body in operation.
func (s *session) runAttempt(operation *history.Operation, reader reader, writer writer, body func(*attempt) error) error {
	current := &attempt{id: attemptCounter.Add(1), reader: reader, writer: writer}
	err := body(current)
	current.putMarkers()
	current.BuildTime = s.getTime()
	operation.Attempts = append(operation.Attempts, current.Attempt)
	return err
}

func (s *session) update(ctx context.Context, name string, body func(*attempt, *client.Txn) error) *history.Operation {
	operation := s.startOperation(name)
	operation.IsUpdate = true
	result, err := s.database.UpdateWithResult(ctx, func(txn *client.Txn) error {
		return s.runAttempt(operation, txn, txn, func(a *attempt) error { return body(a, txn) })
	})
	s.finishOperation(ctx, operation, result, err)
	return operation
}

func (s *session) commit(ctx context.Context, name string, body func(*attempt, *client.OneShot)) *history.Operation {
	return s.commitOperation(ctx, s.startOperation(name), body)
}

func (s *session) commitOperation(ctx context.Context, operation *history.Operation, body func(*attempt, *client.OneShot)) *history.Operation {
	var transaction client.OneShot
	_ = s.runAttempt(operation, nil, &transaction, func(a *attempt) error { // The body cannot fail.
		body(a, &transaction)
		return nil
	})
	result, err := s.database.Commit(ctx, &transaction)
	s.finishOperation(ctx, operation, result, err)
	return operation
}

// view runs body on the standby if operation says so.
func (s *session) view(ctx context.Context, operation *history.Operation, body func(*attempt) error) *history.Operation {
	view := s.database.View
	if operation.IsStandby {
		view = func(ctx context.Context, read func(*client.Txn) error) error {
			return s.database.ViewStandbyWithMaxAge(ctx, client.AnyAge, read)
		}
	}
	err := view(ctx, func(txn *client.Txn) error { return s.runAttempt(operation, txn, nil, body) })
	s.finishOperation(ctx, operation, client.Result{}, err)
	return operation
}

// submitHandler adapts two functions to client.Handler.
type submitHandler struct {
	build  func(client.Value, *client.OneShot) error
	finish func(client.Result, error)
}

func (h submitHandler) Build(value client.Value, writes *client.OneShot) error {
	return h.build(value, writes)
}
func (h submitHandler) Finish(result client.Result, err error) { h.finish(result, err) }

// submit runs body through Submit, and waits for the result.
func (s *session) submit(ctx context.Context, name, key string, body func(*attempt)) {
	operation := s.startOperation(name)
	finished := make(chan struct{})
	s.database.Submit(ctx, []byte(key), submitHandler{
		build: func(value client.Value, writes *client.OneShot) error {
			return s.runAttempt(operation, nil, writes, func(a *attempt) error {
				a.recordValue(key, value)
				body(a)
				return nil
			})
		},
		finish: func(result client.Result, err error) {
			s.finishOperation(ctx, operation, result, err)
			close(finished)
		},
	})
	<-finished
}
