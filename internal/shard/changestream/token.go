package changestream

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A fencing token keeps a leader of a lost history out of the stream (H3). Its term cannot,
// because a rolled-back majority may be in a lower one.
//
// The receiver accepts only batches with its token, which is random. A leader uses a token only
// after it has committed an entry since it learned of it, which a leader of a lost history cannot.
// To answer a challenge, the leader replaces the token by compare-and-swap. An acknowledgment
// with the new token is thus younger than the challenge, and so is the majority of every later sender.

// maxKnownTokenCount lets the acknowledgments of a deposed receiver alternate with its successor's.
const maxKnownTokenCount = 4

// BarrierLog is the log of a primary leader.
type BarrierLog interface {
	// AppendBarrier returns the index of an entry that is proposed after the call.
	AppendBarrier() (index uint64)
	// HasApplied reports whether the leader has applied the entry at index.
	HasApplied(index uint64) bool
}

// Tokens are the fencing tokens in a leader's batches.
type Tokens struct {
	// Next is zero unless it is to replace Current.
	Current, Next uint64
}

// guardedToken may be used once the entry at barrierIndex is applied.
type guardedToken struct{ value, barrierIndex uint64 }

// TokenHolder is a primary leader's side of the fencing token.
type TokenHolder struct {
	log           BarrierLog
	random        func() uint64
	known         []guardedToken
	current, next guardedToken
	// challenge is the newest that the leader has begun to answer. It is answered when next is zero.
	challenge uint64
}

// NewTokenHolder returns a holder that knows no token.
func NewTokenHolder(log BarrierLog, random func() uint64) *TokenHolder {
	return &TokenHolder{log: log, random: random}
}

// SetChallenge begins to answer challenge, unless that is zero or the previous one is unanswered.
func (h *TokenHolder) SetChallenge(challenge uint64) {
	if challenge != 0 && challenge != h.challenge && h.next.value == 0 {
		h.challenge, h.next = challenge, guardedToken{h.random() | 1, h.log.AppendBarrier()}
	}
}

// GetAnsweredChallenge returns wire.ShardReport.HistoryChallenge.
func (h *TokenHolder) GetAnsweredChallenge() uint64 {
	if h.next.value != 0 {
		return 0
	}
	return h.challenge
}

// ReceiveToken takes the token of an acknowledgment whose history the leader has accepted.
func (h *TokenHolder) ReceiveToken(token uint64) {
	if h.next.value != 0 && token == h.next.value && h.log.HasApplied(h.next.barrierIndex) {
		h.addKnown(h.next)
		h.next = guardedToken{}
	}
	if index := slices.IndexFunc(h.known, func(known guardedToken) bool { return known.value == token }); index >= 0 {
		h.current = h.known[index]
	} else {
		h.current = guardedToken{token, h.log.AppendBarrier()}
		h.addKnown(h.current)
	}
}

func (h *TokenHolder) addKnown(token guardedToken) {
	h.known = append(h.known[max(len(h.known)+1-maxKnownTokenCount, 0):], token)
}

// GetTokens returns false while the leader may send no commits.
func (h *TokenHolder) GetTokens() (tokens Tokens, areUsable bool) {
	if !h.log.HasApplied(h.current.barrierIndex) {
		return Tokens{}, false
	}
	if tokens.Current = h.current.value; h.log.HasApplied(h.next.barrierIndex) {
		tokens.Next = h.next.value
	}
	return tokens, true
}

// tokenRegister is a receiver's side of the fencing token.
type tokenRegister struct {
	leadership Leadership
	// announced is the token in acknowledgments. It follows current once round is confirmed and the log
	// has reached accepted, so that an acknowledgment with it describes all that earlier tokens have admitted.
	current, announced uint64
	round              uint64
	accepted           kv.Timestamp
}

func newTokenRegister(leadership Leadership, token uint64) tokenRegister {
	return tokenRegister{leadership: leadership, current: token, announced: token}
}

// maybeSwap replaces the token if batch asks for that. accepted is the end of the earlier batches.
func (t *tokenRegister) maybeSwap(batch *wire.ChangeBatch, accepted kv.Timestamp) {
	if batch.FencingToken == t.current && batch.NextFencingToken != 0 {
		t.current, t.round, t.accepted = batch.NextFencingToken, t.leadership.ConfirmLeadership(), accepted
	}
}

// isHeldBy reports whether batch has the token.
func (t *tokenRegister) isHeldBy(batch *wire.ChangeBatch) bool {
	return batch.FencingToken == t.current || batch.NextFencingToken == t.current
}

// updateAnnounced reports whether announced has changed.
func (t *tokenRegister) updateAnnounced(log Log) bool {
	if t.announced == t.current || t.round > t.leadership.ConfirmedRound() || log.ResolvedTimestamp() < t.accepted && !log.IsStale() {
		return false
	}
	t.announced = t.current
	return true
}
