package sim

import (
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/observer"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
)

// startObservation is what the simulator has seen of the start of one process.
type startObservation struct {
	// restartCause is nil unless the process stops in order to start again.
	restartCause error
	// queriedState is the node's state at its last query to an observer, or nil if it has sent none.
	queriedState *wire.SiteState
	// localAnswers are the nodes of its site that have answered one.
	localAnswers                []*machine
	hasExternalAnswer, isActive bool
	followsCleanStop            bool
	// queriers and stampSenders are the nodes whose queries and vouched stamps have reached the process.
	queriers, stampSenders []kv.NodeID
}

// observeStart checks that a node which asks its observers neither votes nor answers before most of them have replied.
func (s *simulation) observeStart(from, to *machine, message wire.Message) {
	if from == to || from.instance == nil {
		return
	}
	if forwarded, isForwarded := message.(*wire.Forwarded); isForwarded {
		message, _, _ = wire.CutMessage(forwarded.Frame)
		to = s.findMachineByID(kv.NodeID(forwarded.Destination))
	}
	switch start := &from.instance.start; message := message.(type) {
	case *wire.ObserverRequest:
		if message.Step == wire.ObserverRequest_QUERY && !from.instance.node.StartGate.IsOpen() {
			if start.queriedState = s.monitor.nodeStates[from.settings.ID]; start.isActive {
				s.fail("unvouched node", "node %d still queries its observers after it has become active", from.settings.ID)
			}
		}
	case *wire.ObserverReply:
		if to.instance != nil && message.Step == wire.ObserverRequest_QUERY {
			to.instance.start.recordAnswer(from, from.settings.Site != to.settings.Site)
		}
	case *wire.Heartbeat:
		// A waiting node announces that it stops.
	default:
		if start.isActive || s.isUnvouchedTraffic(from, to, message) {
			return
		}
		start.isActive = true
		if start.queriedState != nil && !from.instance.node.StartGate.WasOverridden() &&
			!start.hasMajority(start.queriedState) && !start.hasMajority(s.monitor.nodeStates[from.settings.ID]) {
			s.fail("unvouched node", "node %d has sent a %T after %d answers from its site", from.settings.ID, message, len(start.localAnswers))
		}
	}
}

// isUnvouchedTraffic reports whether the sender still waits, and its whole site has answered. message must not leave the site then.
func (s *simulation) isUnvouchedTraffic(from, to *machine, message wire.Message) bool {
	start := &from.instance.start
	if start.queriedState == nil || from.instance.node.StartGate.IsOpen() {
		return false
	}
	if to.settings.Site != from.settings.Site {
		s.fail("unvouched node", "node %d has sent a %T to node %d while it waits", from.settings.ID, message, to.settings.ID)
	}
	return len(start.localAnswers) >= len(start.queriedState.ListLocalNodes())-1
}

func (start *startObservation) recordAnswer(from *machine, isExternal bool) {
	if isExternal {
		start.hasExternalAnswer = true
	} else if !slices.Contains(start.localAnswers, from) {
		start.localAnswers = append(start.localAnswers, from)
	}
}

// hasMajority reports whether most of the observers in state have answered. With an external vote, or after a clean stop in a single site of three, half suffice.
func (start *startObservation) hasMajority(state *wire.SiteState) bool {
	const maxLocalCount = 6
	answerCount, observerCount := len(start.localAnswers), min(len(state.ListLocalNodes())-1, maxLocalCount)
	if start.hasExternalAnswer || start.followsCleanStop && observerCount == 2 && len(state.ListRemoteNodes()) == 0 {
		answerCount++
	}
	return 2*answerCount > observerCount || observerCount == 0 && len(state.ListRemoteNodes()) == 0
}

// recordRequest takes each message that reaches the process.
func (start *startObservation) recordRequest(from kv.NodeID, message wire.Message) {
	request, isRequest := message.(*wire.ObserverRequest)
	if !isRequest || request.IsUnvouched {
		return
	}
	senders := &start.stampSenders
	if request.Step == wire.ObserverRequest_QUERY {
		senders = &start.queriers
	}
	if !slices.Contains(*senders, from) {
		*senders = append(*senders, from)
	}
}

// findExternalObserverWithStamp returns an observer other than absent that waiting has queried outside
// its site, and that has kept its disk or has received a stamp since its start. It returns nil if there is none.
func (s *simulation) findExternalObserverWithStamp(waiting, absent *machine) *machine {
	candidates := s.listMachines(getOtherSite(waiting.settings.Site))
	if s.witness != nil {
		candidates = append(candidates, s.witness.machine)
	}
	for _, m := range candidates {
		if i, id := m.instance, waiting.settings.ID; m != absent && i != nil && slices.Contains(i.start.queriers, id) &&
			(!m.hasLostDisk || slices.Contains(i.start.stampSenders, id)) {
			return m
		}
	}
	return nil
}

// overrideStartWaits is the effect of --allow-unreported-loss on the waiting nodes of site, without its other effects.
func (s *simulation) overrideStartWaits(site string) {
	for _, m := range s.listMachines(site) {
		if i := m.instance; i != nil && !i.node.StartGate.IsOpen() {
			i.loops[actor.Agent].Post(i.node.StartGate.Override)
		}
	}
}

// recordFailure lets a node stop without ending the run, if it asks for a restart. A revert must be a real one.
func (i *instance) recordFailure(err error) {
	if errors.Is(err, observer.ErrReverted) && i.machine.hasLostDisk || errors.Is(err, observer.ErrRestartNeeded) {
		i.start.restartCause = err
		i.machine.logger.Info("restarting", "cause", err)
	}
}

// maybeRestartAsRestored must be deferred by a batch. It does what the server does after observer.ErrReverted.
func (i *instance) maybeRestartAsRestored() {
	if i.start.restartCause == nil {
		return
	}
	_ = recover() // The cause is the panic of loop.Fail.
	m := i.machine
	m.crash(true)
	if errors.Is(i.start.restartCause, observer.ErrReverted) {
		m.sim.counts["noticed revert"]++
		m.disk.appendDurably(restorecheck.MarkRestored(m.disk))
	}
	m.start()
}
