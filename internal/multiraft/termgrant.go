package multiraft

import (
	"github.com/jinhai-freight/plimsoll/internal/actor"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// TermGrant obtains the first term of a re-formed group from the primary site.
//
// That term must exceed those of all earlier formations of the group, whose disks may
// return. No node of the standby need remember them, and clocks can be set back. The
// primary's sequencer is the one counter that has outlasted them.
type TermGrant struct {
	nonce uint64
	// Term is zero until it has been granted.
	Term uint64
}

// Request asks nodes for the term, unless it has arrived. It must be repeated.
func (g *TermGrant) Request(env actor.Env, group kv.ShardID, nodes ...kv.NodeID) {
	if g.Term != 0 {
		return
	}
	if g.nonce == 0 {
		g.nonce = env.Random() | 1
	}
	for _, node := range nodes {
		env.Send(node, &wire.ReformTermRequest{Shard: uint32(group), Nonce: g.nonce})
	}
}

// Record ignores the answer to any other grant's request, which may precede an earlier formation.
func (g *TermGrant) Record(answer *wire.ReformTerm) {
	if g.Term == 0 && answer.Nonce == g.nonce {
		g.Term = answer.Term
	}
}
