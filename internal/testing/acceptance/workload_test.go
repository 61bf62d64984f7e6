package acceptance

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

const (
	// operationTimeout outlasts most faults, so that the client has to resolve its lost replies.
	operationTimeout = 20 * time.Second
	// One operation in shortTimeoutPeriod has a timeout below maxShortTimeout, and often ends in the middle of its commit.
	shortTimeoutPeriod = 40
	maxShortTimeout    = 10 * time.Millisecond
	largeRowCount      = 16
	largeValueBytes    = 32 << 10
)

type transaction func(*session, context.Context)

// sessionGroup is a set of sessions that one fault blocks together. Separate
// groups keep reading while writes are refused, and keep writing while the standby is down.
type sessionGroup struct {
	sessionCount int
	// rateShare is the group's operations per second, as a multiple of the run's rate.
	rateShare    float64
	transactions []transaction
}

var sessionGroups = []sessionGroup{
	{36, 0.7, []transaction{
		(*session).rewriteRegister, (*session).rewriteRegister, (*session).copyAcrossShards, (*session).rewriteLockedRegisters,
		(*session).limitSetSize, (*session).readOwnWrites, (*session).transferBounded, (*session).transferBounded,
		(*session).writeOnCondition, (*session).writeColdRows, (*session).submitRewrite, (*session).submitRewrite,
	}},
	{9, 0.2, []transaction{(*session).readKeysOnPrimary, (*session).readKeysOnPrimary, (*session).submitRead, (*session).scanOnPrimary}},
	{6, 0.09, []transaction{(*session).readOnStandby}},
	{6, 0.01, []transaction{(*session).readOwnCommitOnStandby, (*session).readPinnedSnapshot}},
	{6, 0.02, []transaction{(*session).rewriteRandomLockSet}},
	{6, 0.03, []transaction{(*session).reuseTransactionID}},
	{3, 0.005, []transaction{(*session).writeDurably}},
}

// startWorkload offers about rate operations per second until the returned function is called.
func startWorkload(record *recorder, databases []*client.Client, sites []apiSite, groups []sessionGroup, seed uint64, rate float64) (stop func()) {
	stopping, cancel := context.WithCancel(context.Background())
	var sessions sync.WaitGroup
	for groupIndex, group := range groups {
		meanPause := float64(time.Second) * float64(group.sessionCount) / (rate * group.rateShare)
		for index := range group.sessionCount {
			random := rand.New(rand.NewPCG(seed, uint64(groupIndex<<16+index)))
			s := &session{record, databases[index%len(databases)], index % len(databases), sites, random, stopping}
			sessions.Go(func() {
				for sleep(stopping, time.Duration(s.random.ExpFloat64()*meanPause)) {
					s.runTransaction(group.transactions[s.random.IntN(len(group.transactions))])
				}
			})
		}
	}
	return func() {
		cancel()
		sessions.Wait()
	}
}

// sleep returns false if ctx ended first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (s *session) runTransaction(run transaction) {
	timeout := operationTimeout
	if s.random.IntN(shortTimeoutPeriod) == 0 {
		timeout = time.Duration(s.random.Int64N(int64(maxShortTimeout)))
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	run(s, ctx)
}

// writeLargeRows writes random rows under one tag.
func (s *session) writeLargeRows(ctx context.Context, prefix string, tag int) *history.Operation {
	return s.commit(ctx, "write large rows", func(a *attempt, _ *client.OneShot) {
		value := make([]byte, largeValueBytes)
		for index := range largeRowCount {
			_, _ = cryptorand.Read(value) // It cannot fail.
			a.mutate(history.Mutation{Kind: history.Put, Key: fmt.Sprintf("%s{%d}/%d", prefix, tag, index), Value: base64.StdEncoding.EncodeToString(value)})
		}
	})
}

// rewriteRegister is a read-modify-write on one shard, which sometimes writes nothing or fails.
func (s *session) rewriteRegister(ctx context.Context) {
	key, choice := s.chooseRegister(), s.random.IntN(10)
	s.update(ctx, "rewrite register", func(a *attempt, txn *client.Txn) error {
		if _, err := a.readKey(key, txn.Get); err != nil {
			return err
		}
		switch choice {
		case 0:
			return nil
		case 1:
			a.put(key)
			return errCancelledByFunction
		case 2:
			a.delete(key)
		default:
			a.put(key)
		}
		return nil
	})
}

// writeDurably asks for standby durability.
func (s *session) writeDurably(ctx context.Context) {
	operation := s.startOperation("write durably")
	operation.IsDurable = true
	s.commitOperation(ctx, operation, func(a *attempt, transaction *client.OneShot) {
		transaction.SetDurability(client.DurabilityStandby)
		a.put(s.chooseRegister())
		a.put(s.chooseColdKey())
	})
}

// copyAcrossShards writes other keys than it reads, which snapshot isolation would get wrong.
func (s *session) copyAcrossShards(ctx context.Context) {
	first, second, third := s.chooseRegister(), s.chooseAccount(), s.chooseColdKey()
	target, otherTarget := s.chooseRegister(), s.chooseColdKey()
	s.update(ctx, "copy across shards", func(a *attempt, txn *client.Txn) error {
		if _, err := a.readKey(first, txn.Get); err != nil {
			return err
		}
		if err := a.readKeys(second, third); err != nil {
			return err
		}
		a.put(target)
		a.put(otherTarget)
		return nil
	})
}

// rewriteLockedRegisters moves its snapshot after a first read.
func (s *session) rewriteLockedRegisters(ctx context.Context) {
	unlocked, locked := s.chooseRegister(), []string{s.chooseRegister(), s.chooseRegister()}[:1+s.random.IntN(2)]
	readsFirst := s.random.IntN(2) == 0
	s.update(ctx, "rewrite locked registers", func(a *attempt, txn *client.Txn) error {
		if readsFirst {
			if _, err := a.readKey(unlocked, txn.Get); err != nil {
				return err
			}
		}
		for _, key := range locked {
			if _, err := a.readKey(key, txn.GetForUpdate); err != nil {
				return err
			}
			a.put(key)
		}
		return nil
	})
}

// limitSetSize depends on the absence of phantoms.
func (s *session) limitSetSize(ctx context.Context) {
	member, register, choice := s.chooseMember(), s.chooseRegister(), s.random.IntN(4)
	keyRange := getSiblingRange(member)
	keyRange.Limit, keyRange.Reverse = s.random.IntN(3), s.random.IntN(2) == 0
	s.update(ctx, "limit set size", func(a *attempt, txn *client.Txn) error {
		if choice == 0 {
			if _, err := a.readKey(register, txn.Get); err != nil {
				return err
			}
		}
		rows, err := a.scanRange(keyRange)
		if err != nil {
			return err
		}
		switch {
		case len(rows) < 2:
			a.put(member)
		case keyRange.Limit == 0 && choice%2 == 1:
			txn.DeleteRange(keyRange)
			for _, row := range rows {
				a.Mutations = append(a.Mutations, history.Mutation{Kind: history.Delete, Key: row.Key})
			}
		default:
			a.delete(rows[0].Key)
		}
		if choice == 1 {
			a.put(register)
		}
		return nil
	})
}

func (s *session) readOwnWrites(ctx context.Context) {
	account, member, otherMember := s.chooseAccount(), s.chooseMember(), s.chooseMember()
	s.update(ctx, "read own writes", func(a *attempt, _ *client.Txn) error {
		a.add(account, 1, false)
		a.put(member)
		a.delete(otherMember)
		if err := a.readKeys(account, member, otherMember); err != nil {
			return err
		}
		_, err := a.scanRange(getSiblingRange(member))
		return err
	})
}

// transferBounded takes more than it pays in, which keeps the balances near their bound.
func (s *session) transferBounded(ctx context.Context) {
	s.commit(ctx, "transfer", func(a *attempt, _ *client.OneShot) {
		a.add(s.chooseAccount(), -1-s.random.Int64N(20), true)
		for range s.random.IntN(4) {
			a.add(s.chooseAccount(), 1+s.random.Int64N(5), false)
		}
	})
}

// writeOnCondition makes a second commit depend on the value or version of a first one.
func (s *session) writeOnCondition(ctx context.Context) {
	key := s.chooseRegister()
	first := s.commit(ctx, "blind write", func(a *attempt, _ *client.OneShot) { a.put(key) })
	kinds := []history.ConditionKind{history.RequireAbsent, history.RequirePresent, history.RequireValue, history.RequireVersion}
	s.commit(ctx, "write on condition", func(a *attempt, transaction *client.OneShot) {
		written := history.Row{Key: key, Value: first.Attempts[0].Mutations[0].Value, Version: first.Commit.Timestamp}
		a.require(transaction, history.Condition{Kind: kinds[2+s.random.IntN(2)], Row: written})
		a.require(transaction, history.Condition{Kind: kinds[s.random.IntN(2)], Row: history.Row{Key: s.chooseColdKey()}})
		a.put(s.chooseRegister())
	})
}

func (s *session) writeColdRows(ctx context.Context) { s.commitColdRows(ctx) }

func (s *session) commitColdRows(ctx context.Context) *history.Operation {
	return s.commit(ctx, "write cold rows", func(a *attempt, _ *client.OneShot) {
		a.put(s.chooseColdKey())
		a.delete(s.chooseColdKey())
		a.add(s.chooseCounter(), 1, false)
	})
}

func (s *session) submitRewrite(ctx context.Context) {
	key, account, choice := s.chooseRegister(), s.chooseAccount(), s.random.IntN(6)
	s.submit(ctx, "submit rewrite", key, func(a *attempt) {
		if choice > 0 {
			a.put(key)
		}
		if choice > 3 {
			a.add(account, 1, false)
		}
	})
}

func (s *session) submitRead(ctx context.Context) {
	s.submit(ctx, "submit read", s.chooseRegister(), func(*attempt) {})
}

func (s *session) readKeysOnPrimary(ctx context.Context) {
	s.view(ctx, s.startOperation("read keys"), s.readRandomKeys)
}

func (s *session) scanOnPrimary(ctx context.Context) {
	s.view(ctx, s.startOperation("scan"), s.scanRandomRange)
}

func (s *session) readRandomKeys(a *attempt) error {
	for range 1 + s.random.IntN(2) {
		keys := []string{s.chooseRegister(), s.chooseAccount(), s.chooseColdKey(), s.chooseCounter()}
		if err := a.readKeys(keys[:1+s.random.IntN(len(keys))]...); err != nil {
			return err
		}
	}
	return nil
}

// scanRandomRange scans all hot keys, or some cold keys on one shard or on all.
func (s *session) scanRandomRange(a *attempt) error {
	keyRange := client.PrefixRange([]byte(hotPrefix))
	if choice := s.random.IntN(4); choice > 0 {
		keyRange = getSiblingRange(s.chooseColdKey())
		keyRange.Limit = 1 + s.random.IntN(30)
		if choice == 1 {
			keyRange.End = client.PrefixRange([]byte("cold/")).End
		}
	}
	keyRange.Reverse = s.random.IntN(2) == 0
	_, err := a.scanRange(keyRange)
	return err
}

func (s *session) readOnStandby(ctx context.Context) {
	operation := s.startOperation("read standby")
	operation.IsStandby = true
	s.view(ctx, operation, []func(*attempt) error{s.readRandomKeys, s.scanRandomRange}[s.random.IntN(2)])
}

func (s *session) readOwnCommitOnStandby(ctx context.Context) {
	s.readCommitOnStandby(ctx, s.commitColdRows(ctx))
}

// readCommitOnStandby records nothing unless WaitForStandby confirms the commit of written.
func (s *session) readCommitOnStandby(ctx context.Context, written *history.Operation) {
	if _, err := s.database.WaitForStandby(ctx, convertToResult(written.Commit)); err != nil {
		return
	}
	operation := s.startOperation("read own commit on standby")
	operation.IsStandby, operation.Minimum = true, written.Commit
	s.view(ctx, operation, func(a *attempt) error { return a.readKeys(written.Attempts[0].Mutations[0].Key) })
}

// readPinnedSnapshot reads one snapshot for up to 12 s, which is past the next checkpoint.
func (s *session) readPinnedSnapshot(ctx context.Context) {
	operation := s.startOperation("read pinned snapshot")
	operation.IsStandby = s.random.IntN(2) == 0
	snapshot, err := s.database.OpenSnapshot(ctx, client.SnapshotOptions{Standby: operation.IsStandby, MaxAge: client.AnyAge})
	if err == nil {
		defer snapshot.Close()
		err = s.runAttempt(operation, snapshotReader{snapshot, ctx}, nil, func(a *attempt) error {
			if err := s.scanRandomRange(a); err != nil {
				return err
			}
			sleep(s.stopping, time.Duration(s.random.Int64N(int64(12*time.Second))))
			if err := s.readRandomKeys(a); err != nil {
				return err
			}
			return s.scanRandomRange(a)
		})
	}
	s.finishOperation(ctx, operation, client.Result{}, err)
}
