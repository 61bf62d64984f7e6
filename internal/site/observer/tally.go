package observer

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// vote is an observer's answer that shows no later stamp. A higher value says more.
type vote uint8

const (
	noAnswer vote = iota
	// abstention comes from an observer without a stamp: a new one, or one that has lost or restored its disk.
	abstention
	// weakApproval comes from a node of the site that is starting too, so both disks may have been reverted together.
	weakApproval
	// approval comes from a running node, or from another location.
	approval
)

// tally holds the answers to one step of a start.
type tally struct {
	votes map[kv.NodeID]vote
	// hasUnknownRemoteAnswer means that an unknown node of the other site has answered, which may have replaced the known observers.
	hasUnknownRemoteAnswer bool
	// hasTieBreakerRestarted means that it may have been down during a start under the override, of which it would not know.
	hasTieBreakerRestarted bool
}

func newTally() tally { return tally{votes: map[kv.NodeID]vote{}} }

func (t *tally) recordVote(node kv.NodeID, cast vote) { t.votes[node] = max(t.votes[node], cast) }

// getExternalVote returns the vote that the external observers share. One's abstention leaves it to the others.
// Otherwise an empty witness would let a reverted site start while the other site, which knows better, is down.
func (t *tally) getExternalVote(observers observerSet, hasTimedOut bool) vote {
	best, isComplete := abstention, true
	for _, node := range observers.external {
		best, isComplete = max(best, t.votes[node]), isComplete && t.votes[node] != noAnswer
	}
	if best == approval || isComplete || hasTimedOut && t.hasUnknownRemoteAnswer {
		return best
	}
	return noAnswer
}

// hasQuorum reports whether the answers suffice. hasTimedOut means that the reachable observers have had time to answer.
func (t *tally) hasQuorum(observers observerSet, hasTimedOut bool) bool {
	if observers.tieBreaker != 0 && t.isSilent(observers.tieBreaker) {
		return false
	}
	var counts [approval + 1]int
	for _, node := range observers.local {
		counts[t.votes[node]]++
	}
	isSiteComplete, external := counts[noAnswer] == 0, t.getExternalVote(observers, hasTimedOut)
	if isSiteComplete && counts[approval] > 0 {
		return true
	}
	// The first answers may come from observers that were down, and the last from the only one with the latest stamp.
	if !hasTimedOut && slices.ContainsFunc(observers.external, t.isSilent) {
		return false
	}
	counts[external]++
	switch margin := counts[approval] + counts[weakApproval] - counts[noAnswer]; {
	case counts[noAnswer] == 0:
		return true
	case counts[approval] == 0:
		// Nodes that were reverted to one snapshot would vouch for each other.
		return false
	default:
		isTieBroken := observers.canTie() && t.votes[observers.tieBreaker] == approval && !t.hasTieBreakerRestarted
		return margin > 0 || margin == 0 && (external == approval || hasTimedOut && isTieBroken)
	}
}

func (t *tally) isSilent(node kv.NodeID) bool { return t.votes[node] == noAnswer }

// listSilentObservers returns those whose answer could still add a vote.
func (t *tally) listSilentObservers(observers observerSet, hasTimedOut bool) []kv.NodeID {
	if t.getExternalVote(observers, hasTimedOut) != noAnswer {
		observers.external = nil
	}
	return slices.DeleteFunc(observers.listNodes(), func(node kv.NodeID) bool { return t.votes[node] != noAnswer })
}
