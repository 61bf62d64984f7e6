package multiraft

import (
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// TermGrant is a recovery.TermGrant that an actor uses outside any replica.
type TermGrant struct{ recovery.TermGrant }

// Request asks nodes for the term, unless it has arrived. It must be repeated.
func (g *TermGrant) Request(env actor.Env, group kv.ShardID, nodes ...kv.NodeID) {
	if request := g.BuildRequest(group, env.Random); request != nil {
		for _, node := range nodes {
			env.Send(node, request)
		}
	}
}
