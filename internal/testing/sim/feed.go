package sim

import (
	"errors"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/feed"
)

// feedConsumer follows the change feed through random nodes of both sites.
type feedConsumer struct {
	sim     *simulation
	process *process
	prefix  []byte
	// rewinds makes the consumer also start again at earlier positions and wall times.
	rewinds bool
	// ignoresFingerprints leaves accepts_fingerprints unset and the fingerprint out of its own tokens, as released clients do.
	ignoresFingerprints bool
	// waitsUntilStalled makes it leave a silent stream only when the node reports a stall, as the Go client does.
	waitsUntilStalled bool
	// deliveries has every response. last is the one whose token the next stream resumes, or nil.
	deliveries []*delivery
	last       *delivery
	refusals   []refusal
}

// refusal is a HISTORY_DIVERGED for the token of a delivery, from the node that origin describes.
type refusal struct {
	*delivery
	origin
	// hasVoidLease means that a false override had declared the witness stopped, which kept granting leases to the node.
	hasVoidLease bool
}

// origin describes the node that has answered a consumer.
type origin struct {
	site     string
	timeline *timeline
	// followsLoss means that the primary had lost history by then.
	followsLoss bool
}

// delivery is a response, or its part up to one transaction.
type delivery struct {
	// previous is nil for the first response of a feed that did not resume.
	previous     *delivery
	position     kv.FeedPosition
	transactions []*pb.Transaction
	// wasLimitLifted means that the serving node had a lifted lag limit between the start of the stream and the response.
	wasLimitLifted bool
	origin
}

func (s *simulation) drawLogRetention() {
	share := drawElement(s, 0.3, 1)
	for _, m := range s.machines {
		m.retainsLog = s.drawChance(share)
	}
}

func (s *simulation) startFeedConsumers() (consumers []*feedConsumer) {
	if !s.options.watchesFeed {
		return nil
	}
	consumers = []*feedConsumer{{sim: s}, {sim: s, rewinds: true}, {sim: s, rewinds: true, prefix: []byte(markerPrefix)}}
	consumers[s.options.Seed%uint64(len(consumers))].ignoresFingerprints = true
	for _, c := range consumers {
		c.process = s.startProcess(func(p *process) {
			for {
				p.sleep(s.drawDuration(0, 100*time.Millisecond))
				if i := s.drawMachine(s.drawSite()).instance; i != nil {
					c.receiveStream(i, c.drawRequest())
				}
			}
		})
	}
	return consumers
}

func (c *feedConsumer) drawRequest() *pb.WatchRequest {
	s, request := c.sim, &pb.WatchRequest{Prefix: c.prefix, AcceptsFingerprints: !c.ignoresFingerprints, AcceptsLongTokens: !c.ignoresFingerprints}
	if c.rewinds && s.drawChance(0.2) {
		c.last, request.StartWallTime = nil, wallClockStart.Add(s.drawDuration(0, s.getClock())).UnixNano()
	} else if c.rewinds && len(c.deliveries) > 0 && s.drawChance(0.6) {
		c.last = drawElement(s, c.deliveries...)
	}
	if c.last != nil {
		request.ResumeToken = c.last.position.EncodeToken()
	}
	return request
}

func (c *feedConsumer) receiveStream(i *instance, request *pb.WatchRequest) {
	type event struct {
		window  *feed.Window
		failure *pb.Error
		state   *wire.SiteState
	}
	s, loop, merger := c.sim, i.loops[actor.Gateway], feed.NewMerger(request)
	wasLimitLifted, liftedStateCount := !i.gatewayState.IsLimitEnforced(), i.liftedStateCount
	describeOrigin := func(state *wire.SiteState) origin {
		return origin{
			site: i.machine.settings.Site, timeline: s.monitor.timelines[state.GetMode().GetTimeline()],
			followsLoss: s.faults.historyLoss != nil,
		}
	}
	var opened *feed.Feed
	var openFailure *pb.Error
	loop.Post(func() { opened, openFailure = i.node.Feeds.Open(request) })
	defer loop.Post(func() {
		if opened != nil {
			opened.Close()
		}
	})
	for end, isFirst := s.now+s.drawDuration(0, time.Second), true; s.now <= end; isFirst = false {
		timeout, isWaiting := drawElement(s, time.Second, 2*timing.FeedSourceTimeout), true
		if c.waitsUntilStalled {
			timeout = recoveryTimeout
		}
		next := awaitResult(c.process, timeout, func(complete func(event)) {
			var checkStall func()
			checkStall = func() {
				if isWaiting && opened.IsStalled() {
					complete(event{})
				} else if isWaiting {
					s.schedule(timing.FeedHeartbeatInterval, func() { loop.Post(checkStall) })
				}
			}
			loop.Post(func() {
				if opened == nil {
					complete(event{failure: openFailure, state: i.gatewayState})
					return
				}
				opened.Next(func(window *feed.Window, failure *pb.Error) { complete(event{window, failure, i.gatewayState}) })
				if c.waitsUntilStalled {
					checkStall()
				}
			})
		})
		isWaiting = false
		if next.window == nil {
			c.recordFailure(i.machine, describeOrigin(next.state), next.failure)
			return
		}
		// The third node may not have heard that the second history, whose replicas serve it, has lifted the limit.
		if loss, line := s.faults.historyLoss, describeOrigin(next.state).timeline; isFirst && loss.isAmbiguous(line) && i == loss.thirdInstance {
			wasLimitLifted = wasLimitLifted || line.wasLimitLifted
		}
		firstIndex := len(c.deliveries)
		_, err := merger.Merge(next.window, func(response *pb.WatchResponse) error { return c.recordResponse(request, response) })
		isRefused := c.ignoresFingerprints && errors.Is(err, feed.ErrNeedsFingerprints)
		if err != nil && !isRefused {
			s.fail("F1 feed", "node %d: %v", i.machine.settings.ID, err)
		}
		for _, d := range c.deliveries[firstIndex:] {
			d.wasLimitLifted, d.origin = wasLimitLifted || i.liftedStateCount > liftedStateCount, describeOrigin(next.state)
		}
		if isRefused {
			// The consumer resumes with a newer client.
			c.ignoresFingerprints = false
			s.counts["feed refused without fingerprints"]++
			return
		}
	}
}

func (c *feedConsumer) recordResponse(request *pb.WatchRequest, response *pb.WatchResponse) error {
	position, err := kv.DecodeResumeToken(response.ResumeToken)
	transactions := response.CloneVT().Transactions
	if len(transactions) > 0 {
		if wallTime := transactions[0].WallTime; wallTime < request.StartWallTime {
			c.sim.fail("F1 feed", "a feed from wall time %d delivered a transaction of %d", request.StartWallTime, wallTime)
		}
		count, partial := 1+c.sim.random.IntN(len(transactions)), position
		partial.NextFingerprint = kv.Fingerprint(transactions[count-1].NextFingerprint)
		if c.ignoresFingerprints {
			partial.NextFingerprint = 0
		}
		partial.Timestamp = kv.Timestamp(transactions[count-1].Timestamp)
		partial.ID, _ = kv.DecodeTxnID(transactions[count-1].Id)
		c.addDelivery(partial, transactions[:count])
		transactions = transactions[count:]
	}
	c.addDelivery(position, transactions)
	return err
}

func (c *feedConsumer) addDelivery(position kv.FeedPosition, transactions []*pb.Transaction) {
	c.last = &delivery{previous: c.last, position: position, transactions: transactions}
	c.deliveries = append(c.deliveries, c.last)
}

func (c *feedConsumer) recordFailure(m *machine, from origin, failure *pb.Error) {
	s := c.sim
	m.logger.Debug("a feed ended", "error", failure)
	switch failure.GetCode() {
	case pb.Error_HISTORY_DIVERGED:
		s.counts[divergedFeedCountName]++
		state := s.monitor.nodeStates[m.settings.ID]
		hasVoidLease := s.mayLackConsent(state) && state.GetArbiterRecord().HasEnrolledWitness()
		c.refusals, c.last = append(c.refusals, refusal{c.last, from, hasVoidLease}), nil
	case pb.Error_HISTORY_EXPIRED:
		s.counts[expiredFeedCountName]++
		s.checkExpiry(m, failure)
		c.last = nil
	case pb.Error_INVALID_ARGUMENT, pb.Error_LIMIT_EXCEEDED:
		s.fail("valid request refused", "a feed got %v", failure)
	default:
	}
}
