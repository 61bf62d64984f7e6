package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxEventCount is far above the messages in flight during any fault.
const maxEventCount = 50_000

// network carries encoded messages between nodes. Without a rule, each lane of a
// node pair delivers once and in order, as a TCP connection does.
type network struct {
	rules  []*networkRule
	limits []*bandwidthLimit
	// queues has the frames that wait for a limit.
	queues map[connection][][]byte
	// arrivalTimes has the time of the latest message, by sender, receiver and lane. See getNetworkIndex.
	arrivalTimes [][][wire.BulkLane + 1]time.Duration
	digest       uint64
	proofs       proofMonitor
}

// networkRule disturbs the messages that it matches.
type networkRule struct {
	matches                                  func(from, to *machine, message wire.Message) bool
	lossChance, duplicateChance, delayChance float64
	// A delayed or duplicated message arrives up to maxDelay late, and is overtaken.
	maxDelay time.Duration
}

func newNetwork(nodeCount int) network {
	n := network{arrivalTimes: make([][][wire.BulkLane + 1]time.Duration, nodeCount+1), queues: map[connection][][]byte{}}
	for index := range n.arrivalTimes {
		n.arrivalTimes[index] = make([][wire.BulkLane + 1]time.Duration, nodeCount+1)
	}
	return n
}

// addRule returns the function that removes rule.
func (n *network) addRule(rule *networkRule) (remove func()) {
	n.rules = append(n.rules, rule)
	return func() { n.rules = slices.DeleteFunc(n.rules, func(other *networkRule) bool { return other == rule }) }
}

func (s *simulation) drawLatency(from, to *machine) time.Duration {
	if from.settings.Site != to.settings.Site {
		return s.drawDuration(s.scenario.linkLatency, s.scenario.linkLatency*5/4)
	}
	return s.drawDuration(s.scenario.siteLatency/4, s.scenario.siteLatency)
}

// getNetworkIndex returns the node's ID, or zero for the witness.
func (m *machine) getNetworkIndex() int { return int(m.settings.ID % kv.WitnessNode) }

// findMachineByID returns nil for an unknown ID.
func (s *simulation) findMachineByID(id kv.NodeID) *machine {
	switch {
	case id == kv.WitnessNode && s.witness != nil:
		return s.witness.machine
	case id >= 1 && int(id) <= len(s.machines):
		return s.machines[id-1]
	default:
		return nil
	}
}

func (s *simulation) sendMessage(from *machine, toID kv.NodeID, message wire.Message) {
	if s.options.LogsMessages {
		from.logger.Debug("sending", "to", toID, "message", fmt.Sprintf("%T %v", message, message))
	}
	to := s.findMachineByID(toID)
	if to == nil {
		s.fail("node failure", "node %d sent a %T to the unknown node %d", from.settings.ID, message, toID)
	}
	if !message.Kind().IsAllowed(from.settings.ID, toID) {
		s.fail("node failure", "node %d sent a %T to node %d, which the transport refuses", from.settings.ID, message, toID)
	}
	s.observeProofs(from, message)
	s.observeMessage(from, to, message)
	s.observeClientTimelines(from, message)
	if to == from {
		from.instance.deliver(toID, message)
		return
	}
	nextHop, routed := from.instance.forwarder.RouteMessage(toID, message)
	s.transmitMessage(from, s.findMachineByID(nextHop), routed)
}

// transmitMessage carries message over one link.
func (s *simulation) transmitMessage(from, to *machine, message wire.Message) {
	// Every replica without a leader asks all nodes of its site, which in a large one exceeds maxEventCount without any amplification.
	const searchRoundCount = 4
	if len(s.events) > max(maxEventCount, searchRoundCount*safeReplicaCount*s.scenario.deployment.ShardCount*len(s.machines)) {
		s.fail("message amplification", "%d events are pending while node %d sends a %T", len(s.events), from.settings.ID, message)
	}
	frame := wire.AppendMessage(nil, message)
	s.network.digest = (s.network.digest+uint64(s.now))*31 + xxhash.Sum64(frame)
	deliver := func() { s.enqueueFrame(connection{from, to, wire.GetLane(message)}, frame) }
	latency, isDelayed := s.drawLatency(from, to), false
	subject := unwrapResolutionMessage(message)
	for _, rule := range s.network.rules {
		if !rule.matches(from, to, subject) {
			continue
		}
		if s.drawChance(rule.lossChance) {
			s.recordDisturbance(from, message)
			return
		}
		if s.drawChance(rule.duplicateChance) {
			s.schedule(latency+s.drawDuration(0, rule.maxDelay), deliver)
		}
		if s.drawChance(rule.delayChance) {
			s.recordDisturbance(from, message)
			latency, isDelayed = latency+s.drawDuration(0, rule.maxDelay), true
		}
	}
	if !isDelayed {
		arrivalTime := &s.network.arrivalTimes[from.getNetworkIndex()][to.getNetworkIndex()][wire.GetLane(message)]
		*arrivalTime = max(*arrivalTime, s.now+latency)
		latency = *arrivalTime - s.now
	}
	s.schedule(latency, deliver)
}

// unwrapResolutionMessage returns the query or vote that message forwards, or else message.
// An overdue query would otherwise bypass the rules that keep a transaction in doubt.
func unwrapResolutionMessage(message wire.Message) wire.Message {
	if forwarded, isForwarded := message.(*wire.Forwarded); isForwarded {
		switch enclosed, _, _ := wire.CutMessage(forwarded.Frame); enclosed.(type) {
		case *wire.Query, *wire.Vote:
			return enclosed
		}
	}
	return message
}

func (s *simulation) deliverFrame(from, to *machine, frame []byte) {
	if to.instance == nil {
		return
	}
	message, _, err := wire.CutMessage(frame)
	if err != nil {
		s.fail("node failure", "node %d cannot decode a message from node %d: %v", to.settings.ID, from.settings.ID, err)
	}
	if forwarded, isForwarded := message.(*wire.Forwarded); isForwarded {
		s.deliverForwarded(from, to, forwarded)
		return
	}
	messages := []wire.Message{message}
	if to.instance.pauseCount == 0 && !to.isWitness() {
		to.instance.node.InterceptMessages(from.settings.ID, messages)
	}
	if messages[0] != nil {
		to.instance.deliver(from.settings.ID, message)
	}
}

func (s *simulation) deliverForwarded(from, to *machine, forwarded *wire.Forwarded) {
	switch next, isValid := to.instance.forwarder.AcceptMessage(from.settings.ID, forwarded); {
	case !isValid:
	case next.To == to.settings.ID:
		s.counts["forwarded message"]++
		to.instance.deliver(kv.NodeID(forwarded.Origin), next.Message)
	case to.instance.pauseCount == 0:
		s.transmitMessage(to, s.findMachineByID(next.To), next.Message)
	}
}

// closeConnections tells the other nodes that their connections to m have closed.
func (s *simulation) closeConnections(m *machine) {
	for _, peer := range s.machines {
		if instance := peer.instance; instance != nil && peer != m {
			s.schedule(s.drawLatency(m, peer), func() {
				instance.deliver(peer.settings.ID, &wire.ConnectionLost{Node: uint32(m.settings.ID)})
			})
		}
	}
}

func isBetweenSites(from, to *machine, _ wire.Message) bool {
	return from.settings.Site != to.settings.Site && !from.isWitness() && !to.isWitness()
}
