package recovery

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// TermGrant obtains the term of a quorum recovery from the primary site.
//
// That term must exceed all earlier ones of the group, because their disks may
// return. No node of the standby need remember them, and clocks can be set back. The
// primary's sequencer is the one counter that has outlasted them.
type TermGrant struct {
	nonce uint64
	// Term is zero until it has been granted.
	Term uint64
}

// BuildRequest returns the message for the primary's nodes, or nil once the term has arrived. It must be repeated.
func (g *TermGrant) BuildRequest(group kv.ShardID, random func() uint64) *wire.QuorumRecoveryTermRequest {
	if g.Term != 0 {
		return nil
	}
	if g.nonce == 0 {
		g.nonce = random() | 1
	}
	return &wire.QuorumRecoveryTermRequest{Shard: uint32(group), Nonce: g.nonce}
}

// Record ignores the answer to any other grant's request, which may precede an earlier recovery.
func (g *TermGrant) Record(answer *wire.QuorumRecoveryTerm) {
	if g.Term == 0 && answer.Nonce == g.nonce {
		g.Term = answer.Term
	}
}
