package sim

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// relayedCall is a locking read that has no response yet.
type relayedCall struct {
	copies  []*pb.GetResponse
	deliver func(*pb.Response)
}

// acceptRelays does what a client does beside a locking read. It returns the request with its address,
// and a function for the gateway's response. deliver gets that or a proven copy, whichever is first.
func (s *simulation) acceptRelays(request *pb.Request, deliver func(*pb.Response)) (*pb.Request, func(*pb.Response)) {
	id := s.random.Uint64()
	request = request.CloneVT()
	request.Get.Relay = &pb.RelayAddress{Id: id}
	s.history.relayedCalls[id] = &relayedCall{deliver: func(response *pb.Response) {
		if s.history.relayedCalls[id] != nil {
			delete(s.history.relayedCalls, id)
			deliver(response)
		}
	}}
	return request, s.history.relayedCalls[id].deliver
}

// deliverRelay implements shard.Config.DeliverRelay.
func (s *simulation) deliverRelay(relay *wire.Relay) {
	response := relay.Response
	c := s.history.relayedCalls[response.Relay.Id]
	if c == nil || s.drawChance(s.faults.clientLossChance) {
		return
	}
	if c.copies = append(c.copies, response); response.IsProvenBy(c.copies) {
		s.counts["relayed read"]++
		c.deliver(&pb.Response{Get: response})
	}
}

// queueForHotList lets several owners queue for the lock of one list, so that their grants are relayed.
func (c *client) queueForHotList() {
	newGet := func() *pb.GetRequest {
		return &pb.GetRequest{Keys: [][]byte{formatKey(listPrefix, 0)}, BindToLeader: true, LockOwner: c.sim.random.Uint64() | 1}
	}
	for range 2 {
		c.sim.startProcess(func(p *process) {
			(&client{sim: c.sim, process: p, primarySite: c.primarySite}).readAndAppend(newGet())
		})
	}
	c.process.sleep(c.sim.drawDuration(0, time.Millisecond))
	c.readAndAppend(newGet())
}
