package server

import (
	"sync"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

const (
	// A caller's large reads wait once all unsent bytes, with its own counted twice, reach this percentage of the budget.
	// One caller thus gets three quarters of the budget, and each further one half of what the others have left.
	sharedLimitPercent = 150
	// The gateway has admitted a result above maxSmallMessageBytes, so that is kept up to this percentage of the share.
	admittedResultLimitPercent = 150
	// Such results stop at this percentage of the budget, which lets two callers exceed their shares by the largest result.
	overshootLimitPercent = 190
	// The rest, up to reserveLimitPercent, is a reserve that is shared in the same way among the
	// callers with at most 1/reserveDivisor of the budget. That covers the largest value and its encoding.
	reserveLimitPercent = 225
	reserveDivisor      = 12

	// A connection is stalled if its peer receives less than minProgressBytes, which exceeds any keepalive, in stalledCheckCount checks.
	// Counting checks, not time, spares the clients of a node that was paused itself.
	// The checks span 512 KiB at the minimum rate, because a receiver reopens its window only by a sixteenth of its buffer of up to 6 MiB.
	minProgressBytes   = 16 << 10
	stalledCheckCount  = 20
	stallCheckInterval = timing.TransferChunkTimeout / 2 / stalledCheckCount
)

// responseBudget bounds the responses that clients have not read. Each caller has a share, and within
// a share that is used up, the stalled connections are closed. It is safe for concurrent use.
type responseBudget struct {
	limitBytes int64
	// anonymousBytes is the part of unsentBytes that has no gateway.Caller.
	unsentBytes, anonymousBytes atomic.Int64
	// accounts maps each responseAccountKey to its *responseAccount.
	accounts sync.Map
}

// meteredConnection is implemented by *connlimit.Conn.
type meteredConnection interface {
	clientConnection
	GetDeliveredBytes() (byteCount uint64, isKnown bool)
}

type responseAccountKey struct {
	conn meteredConnection
	// usage is nil without TLS.
	usage *gateway.Caller
}

// responseAccount is the part of a responseBudget that one caller has on one connection.
type responseAccount struct {
	responseAccountKey
	budget      *responseBudget
	unsentBytes atomic.Int64
	// These belong to closeStalledConnections. deliveredBytes is from idleCheckCount checks ago.
	deliveredBytes uint64
	idleCheckCount int
}

func (b *responseBudget) getAccount(conn meteredConnection, usage *gateway.Caller) *responseAccount {
	key := responseAccountKey{conn, usage}
	account, exists := b.accounts.Load(key)
	if !exists {
		account, _ = b.accounts.LoadOrStore(key, &responseAccount{responseAccountKey: key, budget: b})
	}
	return account.(*responseAccount)
}

func (b *responseBudget) getCallerBytes(usage *gateway.Caller) *atomic.Int64 {
	if usage == nil {
		return &b.anonymousBytes
	}
	return &usage.UnsentBytes
}

// getPercent returns how much of its share or of its reserve, whichever is less, usage would have used with addedBytes more.
func (b *responseBudget) getPercent(usage *gateway.Caller, addedBytes int) int {
	return min(b.getSharePercent(usage, addedBytes, sharedLimitPercent), b.getReservePercent(usage, addedBytes))
}

// getSharePercent returns how much of its share of limitPercent of the budget usage would have used with addedBytes more.
func (b *responseBudget) getSharePercent(usage *gateway.Caller, addedBytes int, limitPercent int64) int {
	weightedBytes := b.unsentBytes.Load() + b.getCallerBytes(usage).Load() + 2*int64(addedBytes)
	return int(100 * weightedBytes / (b.limitBytes * limitPercent / 100))
}

// getReservePercent returns how much of its reserve usage would have used with addedBytes more.
func (b *responseBudget) getReservePercent(usage *gateway.Caller, addedBytes int) int {
	callerBytes := b.getCallerBytes(usage).Load() + int64(addedBytes)
	return max(int(100*callerBytes*reserveDivisor/b.limitBytes), b.getSharePercent(usage, addedBytes, reserveLimitPercent))
}

// closeStalledConnections runs once per stallCheckInterval. It also forgets the closed connections.
func (b *responseBudget) closeStalledConnections() {
	var holders []*responseAccount
	for key, value := range b.accounts.Range {
		if account := value.(*responseAccount); account.conn.IsReleased() {
			b.accounts.Delete(key)
		} else if account.unsentBytes.Load() > 0 {
			holders = append(holders, account)
		} else {
			account.idleCheckCount = 0
		}
	}
	shareBytes := computeUnsentShare(b.limitBytes/sendBudgetDivisor, int64(len(holders)))
	for _, account := range holders {
		if account.unsentBytes.Load() <= shareBytes {
			account.idleCheckCount = 0
		} else if account.checkStall() && b.getSharePercent(account.usage, 0, sharedLimitPercent) >= 100 {
			account.conn.Close()
		}
	}
}

// checkStall samples the connection's progress, and reports whether it is stalled.
func (a *responseAccount) checkStall() bool {
	deliveredBytes, isKnown := a.conn.GetDeliveredBytes()
	if !isKnown || a.idleCheckCount == 0 || deliveredBytes >= a.deliveredBytes+minProgressBytes {
		a.deliveredBytes, a.idleCheckCount = deliveredBytes, 0
	}
	a.idleCheckCount++
	return a.idleCheckCount > stalledCheckCount
}

// addBytes takes a negative byteCount for responses that were sent or dropped.
func (a *responseAccount) addBytes(byteCount int) {
	a.unsentBytes.Add(int64(byteCount))
	a.budget.getCallerBytes(a.usage).Add(int64(byteCount))
	a.budget.unsentBytes.Add(int64(byteCount))
}

// canKeepResult reports whether the result of a large read, which takes byteCount bytes, may wait to be sent.
func (a *responseAccount) canKeepResult(byteCount int) bool {
	b := a.budget
	if b.unsentBytes.Load()+int64(byteCount) > b.limitBytes*overshootLimitPercent/100 {
		return b.getReservePercent(a.usage, byteCount) < 100
	}
	return b.getPercent(a.usage, 0) < 100 || b.getSharePercent(a.usage, byteCount, sharedLimitPercent) < admittedResultLimitPercent
}
