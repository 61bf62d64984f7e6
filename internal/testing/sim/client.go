package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

const (
	clientLatency = 200 * time.Microsecond
	// clientTimeout is below the gateway's timeouts, so that a Resolve races the original request.
	clientTimeout      = 700 * time.Millisecond
	maxLateRequestTime = 2 * time.Second
	// idReuseChance is the share of commit requests that take the ID of an earlier one.
	idReuseChance = 0.08
	// duplicateChance is the share of requests, of every kind, that a second gateway receives too.
	duplicateChance = 0.15
	// repeatableChance is the share of commits that are sent again in place of a Resolve.
	repeatableChance = 0.2
)

// client sends requests to gateways. It checks nothing: the history sees every call.
type client struct {
	sim     *simulation
	process *process
	// primarySite is where the client believes the primary to be. It changes only
	// after a refusal, so clients stay with an old primary for as long as it answers.
	primarySite string
	// lastMachine got the latest request for the primary.
	lastMachine *machine
	// fixedGateway, unless it is nil, gets all requests for the primary.
	fixedGateway *machine
	// knowsMembers keeps the client away from nodes that have left their site or never joined it.
	knowsMembers bool
	// sendsDuplicates permits copies of a request to several gateways: from a proxy that hedges, or to collect votes.
	sendsDuplicates bool
	// standbyPoint is the newest that a standby read returned.
	standbyPoint *pb.ReadPoint
	// commits holds earlier requests, to be repeated or resolved much later.
	commits []*pb.CommitRequest
	// scanCount is the number of the workload's scans.
	scanCount int
}

func (s *simulation) startClients() (clients []*client) {
	for range s.scenario.clientCount {
		c := &client{sim: s, primarySite: east, sendsDuplicates: true}
		c.process = s.startProcess(func(p *process) {
			for {
				p.sleep(s.drawDuration(0, s.scenario.maxThinkTime))
				for s.now < s.faults.clientsPausedUntil {
					p.sleep(s.scenario.maxThinkTime)
				}
				drawElement(s, s.listOperations()...)(c)
			}
		})
		clients = append(clients, c)
	}
	return clients
}

// submit runs request on m's gateway, if m is up, and records the call in the history.
func (s *simulation) submit(m *machine, request *pb.Request, reply func(*pb.Response)) {
	i := m.instance
	if i == nil {
		reply(nil)
		return
	}
	g, gatewayLoop := i.node.Gateway, i.loops[actor.Gateway]
	if request.Get.GetDirect() && i.pauseCount == 0 {
		request, sink := s.recordCall(m, request, reply)
		if read := g.Bypass.PlanRead(request, sink, &gateway.CallOptions{ArrivalTime: gatewayLoop.Now()}); read != nil {
			s.counts["read that bypassed the gateway"]++
			g.Bypass.StartReads([]*wire.Read{read})
		} else {
			gatewayLoop.Post(func() { g.Submit(g.NewCall(request, sink, gateway.CallOptions{})) })
		}
		return
	}
	gatewayLoop.Post(func() {
		if request.Commit == nil || !s.history.isClosed {
			request, sink := s.recordCall(m, request, reply)
			g.Submit(i.newCall(request, sink))
		}
	})
}

// newCall plans most requests as a Batch stream does, in reused memory, and the others as a unary call does.
func (i *instance) newCall(request *pb.Request, sink gateway.SinkFunc) *gateway.Call {
	const unaryInterval = 8
	if i.callCount++; i.callCount%unaryInterval == 0 {
		return i.node.Gateway.NewCall(request, sink, gateway.CallOptions{})
	}
	defer i.decoder.Reset()
	encoded := wire.Marshal(request)
	if i.callCount%unaryInterval == 1 {
		i.slots.Arena.Reset(unaryInterval * len(encoded))
	}
	decoded, err := i.decoder.Decode(encoded)
	if err != nil {
		panic(err)
	}
	copyResponse := gateway.SinkFunc(func(response *pb.Response) { sink(response.CloneVT()) })
	return i.node.Gateway.NewCall(decoded, copyResponse, gateway.CallOptions{EncodedBytes: len(encoded), Slots: &i.slots})
}

// recordCall adds request to the history, and returns it as a client sends it, with the sink that adds its response.
func (s *simulation) recordCall(m *machine, request *pb.Request, reply func(*pb.Response)) (*pb.Request, gateway.SinkFunc) {
	call := s.recordRequest(m, request)
	deliver := func(response *pb.Response) {
		s.recordResponse(call, response)
		reply(response)
	}
	if request.Get.GetLockOwner() != 0 {
		request, deliver = s.acceptRelays(request, deliver)
	}
	if request.Get.GetDirect() {
		deliver = s.probeTerms(m, request.Get, deliver)
	}
	return request, deliver
}

// submitDuplicates sends request to one or all other gateways of original's site, at about the same time. Only the history sees their responses.
func (s *simulation) submitDuplicates(original *machine, request *pb.Request) {
	machines := s.listMachines(original.settings.Site)
	for _, m := range drawElement(s, machines, []*machine{drawElement(s, machines...)}) {
		if m != original {
			s.counts["duplicated request"]++
			delay := clientLatency + drawElement(s, 0, 0, s.drawDuration(0, 4*s.scenario.siteLatency))
			s.schedule(delay, func() { s.submit(m, request, func(*pb.Response) {}) })
		}
	}
}

// callMachine returns nil if there is no reply in time.
func (c *client) callMachine(m *machine, request *pb.Request) *pb.Response {
	s := c.sim
	if c.sendsDuplicates && s.drawChance(duplicateChance) {
		s.submitDuplicates(m, request)
	}
	return awaitResult(c.process, clientTimeout, func(complete func(*pb.Response)) {
		delay := clientLatency
		if s.drawChance(s.faults.clientLossChance) {
			delay = s.drawDuration(0, maxLateRequestTime)
		}
		s.schedule(delay, func() {
			s.submit(m, request, func(response *pb.Response) {
				if s.drawChance(s.faults.clientLossChance) {
					response = nil
				}
				s.schedule(clientLatency, func() { complete(response) })
			})
		})
	})
}

func (c *client) callPrimary(request *pb.Request) *pb.Response {
	s := c.sim
	machines := s.listMachines(c.primarySite)
	if c.knowsMembers {
		machines = s.listMembers(c.primarySite)
	}
	c.lastMachine = cmp.Or(c.fixedGateway, drawElement(s, machines...))
	if request.Get.GetDirect() && c.fixedGateway == nil {
		c.lastMachine = c.findLeader(uint32(kv.ShardOfKey(request.Get.Keys[0], s.scenario.deployment.ShardCount)))
	}
	response := c.callMachine(c.lastMachine, request)
	isRefused := response.GetError().GetCode() == pb.Error_WRONG_SITE
	if s.hasStandby() && (isRefused || response == nil && s.drawChance(0.1)) {
		c.primarySite = getOtherSite(c.primarySite)
	}
	return response
}

// callAt sends request to the site that serves point.
func (c *client) callAt(point *pb.ReadPoint, request *pb.Request) *pb.Response {
	if point.GetStandby() {
		return c.callMachine(c.sim.drawMachine(getOtherSite(c.primarySite)), request)
	}
	return c.callPrimary(request)
}

func (c *client) getKeys(point *pb.ReadPoint, keys ...[]byte) *pb.GetResponse {
	return c.callAt(point, &pb.Request{Get: &pb.GetRequest{Keys: keys, ReadPoint: point}}).GetGet()
}

// scanRange returns the rows of all pages and their read point, which is nil after an error.
func (c *client) scanRange(point *pb.ReadPoint, keys kv.Range, pageRowCount uint32) ([]*pb.Row, *pb.ReadPoint) {
	return c.scanInDirection(point, keys, pageRowCount, kv.Ascending)
}

// selectScanDirection reverses every second scan.
func (c *client) selectScanDirection() kv.Direction {
	c.scanCount++
	return kv.Direction(c.scanCount%2 == 1)
}

func (c *client) scanInDirection(point *pb.ReadPoint, keys kv.Range, pageRowCount uint32, direction kv.Direction) (rows []*pb.Row, _ *pb.ReadPoint) {
	for {
		request := &pb.ScanRequest{Range: &pb.KeyRange{Start: keys.Start, End: keys.End}, Limit: pageRowCount, ReadPoint: point, BindToLeader: c.sim.drawChance(0.7)}
		request.Reverse = bool(direction)
		page := c.callAt(point, &pb.Request{Scan: request}).GetScan()
		if page == nil {
			return nil, nil
		}
		rows, point = append(rows, page.Rows...), page.ReadPoint
		if len(page.NextKey) == 0 {
			return rows, point
		}
		_, keys = direction.SplitRange(keys, page.NextKey)
	}
}

// commit completes request with an ID and markers, and reports whether it is known to have committed.
func (c *client) commit(request *pb.CommitRequest) bool {
	epoch := kv.Timestamp(request.ReadPoint.GetTimestamp()).Epoch()
	if epoch == 0 {
		topology := c.callPrimary(&pb.Request{GetTopology: &pb.GetTopologyRequest{}}).GetGetTopology()
		if topology.GetEpoch() == 0 {
			return false
		}
		epoch, request.ReadPoint = kv.Epoch(topology.Epoch), &pb.ReadPoint{Timeline: topology.Timelines[len(topology.Timelines)-1]}
	}
	c.assignID(request, epoch)
	if c.sendsDuplicates && c.sim.drawChance(repeatableChance) {
		return c.repeatCommit(request)
	}
	if c.sendsDuplicates && len(request.ReadRanges) == 0 && !hasRangeDelete(request) && c.sim.drawChance(0.4) {
		if c.collectVotes(request) {
			return true
		}
	} else if response := c.callPrimary(&pb.Request{Commit: request}); response != nil && response.Error.GetCode() != pb.Error_OUTCOME_UNKNOWN {
		return response.Error == nil
	}
	for range 3 {
		if resolved := c.resolve(request); resolved != nil {
			return resolved.Committed
		}
	}
	return false
}

// repeatCommit sends request until it has a final answer.
func (c *client) repeatCommit(request *pb.CommitRequest) bool {
	request.Repeatable = true
	for range 4 {
		response := c.callPrimary(&pb.Request{Commit: request})
		if failure := response.GetError(); response != nil && (failure == nil || failure.Aborted || failure.Permanent) {
			return failure == nil
		}
		c.sim.counts["repeatable commit without a final answer"]++
	}
	return false
}

func (c *client) assignID(request *pb.CommitRequest, epoch kv.Epoch) {
	request.TransactionId = c.sim.drawTransactionID(epoch).Append(nil)
	request.Durability = c.sim.drawDurability()
	addMarkers(request, len(c.sim.history.assignedIDs))
	c.commits = append(c.commits, request)
}

// drawTransactionID returns an ID of at most epoch. It occasionally reuses one of any
// client: a recent one, which may be undecided, or an old one, which may be forgotten.
func (s *simulation) drawTransactionID(epoch kv.Epoch) kv.TxnID {
	id, assigned := kv.NewTxnID(epoch, 0, s.random.Uint64()), s.history.assignedIDs
	if len(assigned) > 0 && s.drawChance(idReuseChance) {
		candidateCount := min(len(assigned), drawElement(s, 1, 1, 5, len(assigned)))
		if used := drawElement(s, assigned[len(assigned)-candidateCount:]...); used.Epoch() <= epoch {
			id = used
		}
	}
	s.history.assignedIDs = append(assigned, id)
	return id
}

func (c *client) resolve(request *pb.CommitRequest) *pb.ResolveResponse {
	return c.callPrimary(&pb.Request{Resolve: &pb.ResolveRequest{Request: request}}).GetResolve()
}

func isMarker(key []byte) bool { return bytes.HasPrefix(key, []byte(markerPrefix)) }

// addMarkers makes a transaction put a key that nothing else writes beside each
// key that it changes. The final state then shows on which shards it committed, and when.
func addMarkers(request *pb.CommitRequest, requestNumber int) {
	var tags []byte
	for _, mutation := range request.Mutations {
		for _, tag := range listWrittenTags(mutation) {
			if !slices.Contains(tags, tag) {
				tags = append(tags, tag)
			}
		}
	}
	for _, tag := range tags {
		request.Mutations = append(request.Mutations, newPut(fmt.Appendf(nil, "%s{%c}%d", markerPrefix, tag, requestNumber), nil))
	}
}
