package locks

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/intrusive"
)

// hold is a holder's element of one holdList.
type hold[H Holder] struct {
	holder  H
	lock    *keyLock[H]
	operand kv.Operand // if additive
	mode    mode
}

// holdList keeps holds in the order of acquisition. A hot key has thousands,
// released in any order, so a release must not search. See journal/hot-shard.md.
type holdList[H Holder] = intrusive.List[hold[H]]

type holdNode[H Holder] = intrusive.Node[hold[H]]
