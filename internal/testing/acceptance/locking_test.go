package acceptance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

const (
	// contendedRowCount registers, each with another tag, are the rows of lock sets.
	contendedRowCount = 6
	// contendersPerRow sessions keep each of them locked during contendForRows.
	contendersPerRow = 4
	// maxContendedAttemptCount allows each row to cause a rerun, and as many more for locks that expire on a loaded machine.
	maxContendedAttemptCount = 2*contendedRowCount + 10
)

// lockStyle is how a transaction reads the rows that it then writes.
type lockStyle string

const (
	lockOneByOne lockStyle = "GetForUpdate"
	lockTogether lockStyle = "GetManyForUpdate"
	// lockAfterConflicts leaves the locks to the client's escalation.
	lockAfterConflicts lockStyle = "Get"
)

var lockStyles = []lockStyle{lockOneByOne, lockTogether, lockAfterConflicts}

func formatContendedKey(index int) string { return fmt.Sprintf("%s{%d}/contended", hotPrefix, index) }

// chooseContendedKeys returns count keys in random order.
func (s *session) chooseContendedKeys(count int) (keys []string) {
	for _, index := range s.random.Perm(contendedRowCount)[:count] {
		keys = append(keys, formatContendedKey(index))
	}
	return keys
}

func (s *session) rewriteRandomLockSet(ctx context.Context) {
	s.rewriteRows(ctx, lockStyles[s.random.IntN(len(lockStyles))], s.chooseContendedKeys(2+s.random.IntN(3)))
}

func (s *session) rewriteRows(ctx context.Context, style lockStyle, keys []string) *history.Operation {
	return s.update(ctx, fmt.Sprintf("rewrite %d rows after %s", len(keys), style), func(a *attempt, txn *client.Txn) error {
		read, step := txn.GetManyForUpdate, 1
		switch style {
		case lockTogether:
			step = len(keys)
		case lockAfterConflicts:
			read = txn.GetMany
		}
		for start := 0; start < len(keys); start += step {
			if err := a.readKeysWith(read, keys[start:start+step]); err != nil {
				return err
			}
		}
		for _, key := range keys {
			a.put(key)
		}
		return nil
	})
}

// contendForRows requires transactions on all contended rows to commit while none of those rows is ever free.
func (r *run) contendForRows() {
	r.logStep("contending for rows")
	newSession := func(index int) *session {
		s := *r.session
		s.random = rand.New(rand.NewPCG(r.options.seed, 1<<33+uint64(index)))
		return &s
	}
	stopping, stop := context.WithCancel(r.t.Context())
	var contenders, wideWriters sync.WaitGroup
	for index := range contendersPerRow * contendedRowCount {
		contenders.Go(func() {
			for s := newSession(index); stopping.Err() == nil; {
				ctx, cancel := context.WithTimeout(r.t.Context(), operationTimeout)
				s.rewriteRows(ctx, lockOneByOne, []string{formatContendedKey(index % contendedRowCount)})
				cancel()
			}
		})
	}
	for index, style := range lockStyles {
		wideWriters.Go(func() {
			s := newSession(contendersPerRow*contendedRowCount + index)
			for range 5 {
				ctx, cancel := context.WithTimeout(r.t.Context(), operationTimeout)
				operation := s.rewriteRows(ctx, style, s.chooseContendedKeys(contendedRowCount))
				cancel()
				if operation.Outcome != history.Succeeded || len(operation.Attempts) > maxContendedAttemptCount {
					r.t.Errorf("%v has starved, expected a commit within %d attempts: %s", operation, maxContendedAttemptCount, operation.Error)
					return
				}
			}
		})
	}
	wideWriters.Wait()
	stop()
	contenders.Wait()
}
