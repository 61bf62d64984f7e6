package locks

import (
	"math"
	"math/bits"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// AddVerdict is the result of checking an Add before its vote.
type AddVerdict uint8

// The verdicts.
const (
	// AddSafe means that every order and outcome of the undecided Adds keeps all of them in bounds.
	AddSafe AddVerdict = iota
	// AddUndecided means that the result depends on undecided Adds.
	AddUndecided
	// AddOutOfBounds and AddOverflows hold whatever becomes of the undecided Adds.
	AddOutOfBounds
	AddOverflows
)

// wideInteger is a 128-bit two's complement integer, so that sums of int64 values are exact.
type wideInteger struct {
	high int64
	low  uint64
}

func widen(value int64) wideInteger { return wideInteger{value >> 63, uint64(value)} }

func (w wideInteger) add(other wideInteger) wideInteger {
	low, carry := bits.Add64(w.low, other.low, 0)
	return wideInteger{w.high + other.high + int64(carry), low}
}

func (w wideInteger) negate() wideInteger { return wideInteger{^w.high, ^w.low}.add(widen(1)) }

func (w wideInteger) isBelow(bound int64) bool { return w.add(widen(bound).negate()).high < 0 }

func (w wideInteger) isAbove(bound int64) bool { return widen(bound).add(w.negate()).high < 0 }

// pendingAdds summarizes the undecided Adds on a key.
type pendingAdds struct {
	negativeSum, positiveSum wideInteger
	boundedCount             int
	// minimum and maximum are at least as tight as the bounds of those Adds. A removal does not widen them.
	minimum, maximum int64
}

// update adds operand to the summary if sign is +1, and removes it if sign is -1.
func (p *pendingAdds) update(operand kv.Operand, sign int) {
	amount := widen(operand.Amount)
	if sign < 0 {
		amount = amount.negate()
	}
	if operand.Amount < 0 {
		p.negativeSum = p.negativeSum.add(amount)
	} else {
		p.positiveSum = p.positiveSum.add(amount)
	}
	if operand == kv.UnboundedOperand(operand.Amount) {
		return
	}
	if p.boundedCount == 0 {
		p.minimum, p.maximum = operand.Minimum, operand.Maximum
	}
	p.boundedCount, p.minimum, p.maximum = p.boundedCount+sign, max(p.minimum, operand.Minimum), min(p.maximum, operand.Maximum)
}

// getResultRange returns the extreme results of operand, which p includes,
// when any subset of the other Adds precedes it.
func (p pendingAdds) getResultRange(value int64, operand kv.Operand) (lowest, highest wideInteger) {
	p.update(operand, -1)
	result := widen(value).add(widen(operand.Amount))
	return result.add(p.negativeSum), result.add(p.positiveSum)
}

func (p pendingAdds) isAlwaysInBounds(value int64, operand kv.Operand) bool {
	lowest, highest := p.getResultRange(value, operand)
	return !lowest.isBelow(operand.Minimum) && !highest.isAbove(operand.Maximum)
}

// CheckAdd checks an Add on key, whose committed value is value, against the
// worst case of the undecided Adds. A commit cannot fail after its vote, so the
// bounds of those Adds must survive the new one too. With AddUndecided it
// returns a holder to wait for. key must have no holder in another mode.
func (t *Table[H]) CheckAdd(key []byte, value int64, operand kv.Operand) (verdict AddVerdict, holder H) {
	var adds pendingAdds
	var holds holdList[H]
	lock := t.keys.find(key)
	if lock != nil {
		adds, holds = lock.adds, lock.holds
	}
	hasBoundedHolder := adds.boundedCount > 0
	adds.update(operand, +1)

	switch lowest, highest := adds.getResultRange(value, operand); {
	case highest.isBelow(math.MinInt64) || lowest.isAbove(math.MaxInt64):
		return AddOverflows, holder
	case highest.isBelow(operand.Minimum) || lowest.isAbove(operand.Maximum):
		return AddOutOfBounds, holder
	case holds.Len() == 0:
		return AddSafe, holder
	}
	lowest, highest := widen(value).add(adds.negativeSum), widen(value).add(adds.positiveSum)
	if lowest.isBelow(math.MinInt64) || highest.isAbove(math.MaxInt64) || !adds.isAlwaysInBounds(value, operand) {
		return AddUndecided, holds.Front().Value.holder
	}
	if !hasBoundedHolder || !lowest.isBelow(adds.minimum) && !highest.isAbove(adds.maximum) {
		return AddSafe, holder
	}
	minimum, maximum := int64(math.MinInt64), int64(math.MaxInt64)
	for node := range holds.All {
		h := &node.Value
		if !adds.isAlwaysInBounds(value, h.operand) {
			return AddUndecided, h.holder
		}
		minimum, maximum = max(minimum, h.operand.Minimum), min(maximum, h.operand.Maximum)
	}
	lock.adds.minimum, lock.adds.maximum = minimum, maximum
	return AddSafe, holder
}
