package sim

import (
	"bytes"
	"cmp"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

// durablePrefix has the policy DURABILITY_STANDBY in a run with Options.hasDurability.
const durablePrefix = listPrefix

// revealedCommit is a durable commit of which a client has learned, by its acknowledgment or by a read.
type revealedCommit struct {
	timeline  *timeline
	timestamp kv.Timestamp
	// isConfirmed means that the response has reported DURABILITY_STANDBY.
	isConfirmed bool
}

// declareDurablePrefix runs before the clients start.
func (s *simulation) declareDurablePrefix(p *process) {
	callInternally := func(request *pb.Request) *pb.Response {
		return awaitResult(p, clientTimeout, func(complete func(*pb.Response)) {
			i := s.listMachines(east)[0].instance
			i.loops[actor.Gateway].Post(func() {
				i.node.Gateway.Submit(i.node.Gateway.NewCall(request, gateway.SinkFunc(complete), gateway.CallOptions{Internal: true}))
			})
		})
	}
	s.waitForCondition(p, "a declared policy", func() bool {
		p.sleep(50 * time.Millisecond)
		read := callInternally(&pb.Request{Get: catalog.NewReadRequest()}).GetGet()
		if read == nil {
			return false
		}
		next := &wire.Catalog{Policies: []*pb.Policy{{Prefix: []byte(durablePrefix), Durability: pb.Durability_DURABILITY_STANDBY}}}
		change, _ := catalog.NewChangeRequest(next, []byte(durablePrefix), read.ReadPoint, s.scenario.deployment.ShardCount, s.random.Uint32())
		return callInternally(&pb.Request{Commit: change}).GetCommit() != nil
	})
}

// drawDurability returns the durability of a new commit request.
func (s *simulation) drawDurability() pb.Durability {
	if s.options.hasDurability && s.drawChance(0.2) {
		return pb.Durability_DURABILITY_STANDBY
	}
	return pb.Durability_DURABILITY_UNSPECIFIED
}

func isDurableKey(key []byte) bool { return bytes.HasPrefix(key, []byte(durablePrefix)) }

func isDurableRequest(request *pb.CommitRequest) bool {
	isDurable := request.Durability == pb.Durability_DURABILITY_STANDBY
	for _, mutation := range request.Mutations {
		isDurable = isDurable || isDurableKey(mutation.Key)
	}
	return isDurable
}

// checkDurableAcknowledgment runs when c has shown that its transaction has committed.
func (s *simulation) checkDurableAcknowledgment(c *call, commitTimestamp kv.Timestamp) {
	if !s.options.hasDurability || !isDurableRequest(c.transaction.request) {
		return
	}
	durability := cmp.Or(c.response.GetCommit().GetDurability(), c.response.GetResolve().GetDurability())
	if durability == pb.Durability_DURABILITY_UNSPECIFIED {
		s.fail("D1 durable commit", "transaction %v got {%v}, which has no durability", c.transaction.id, c.response)
	}
	s.counts["commit with "+durability.String()]++
	s.recordRevealedCommit(c, revealedCommit{c.transaction.timeline, commitTimestamp, durability == pb.Durability_DURABILITY_STANDBY})
}

// checkDurableRead runs for each successful read.
func (s *simulation) checkDurableRead(c *call) {
	_, point := c.getReadPoints()
	if !s.options.hasDurability || point.Standby || point.Pinned {
		return
	}
	if c.response.Get.GetHasUnconfirmedRows() {
		s.counts["deferred wait for the standby"]++
		return
	}
	var newest uint64
	for index, value := range c.response.Get.GetValues() {
		if isDurableKey(c.request.Get.Keys[index]) {
			newest = max(newest, value.Version)
		}
	}
	for _, row := range c.response.Scan.GetRows() {
		if isDurableKey(row.Key) {
			newest = max(newest, row.Version)
		}
	}
	if newest != 0 {
		s.counts["read of a durable row"]++
		s.recordRevealedCommit(c, revealedCommit{timeline: s.monitor.timelines[point.Timeline], timestamp: kv.Timestamp(newest)})
	}
}

// recordRevealedCommit requires that the standby has commit, or that the site of c has a lifted limit (D1).
func (s *simulation) recordRevealedCommit(c *call, commit revealedCommit) {
	s.history.revealedCommits = append(s.history.revealedCommits, commit)
	state := s.monitor.siteStates[c.machine.settings.Site]
	if commit.timestamp <= s.findConfirmedCut(commit.timeline) {
		return
	}
	if commit.isConfirmed || state.IsLimitEnforced() && state.Mode.Timeline == commit.timeline.getID() {
		s.fail("D1 durable commit", "node %d answered {%v} with {%v} under the limit %v, and the standby's cut is %v",
			c.machine.settings.ID, c.request, c.response, state.LimitState, s.findConfirmedCut(commit.timeline))
	}
	commit.timeline.waived = max(commit.timeline.waived, commit.timestamp)
}

// findConfirmedCut returns the highest timestamp of line that a standby has had, on that timeline or a related one.
func (s *simulation) findConfirmedCut(line *timeline) (cut kv.Timestamp) {
	for _, other := range s.monitor.timelineOrder {
		inherited, _ := line.getSharedLimit(other)
		bequeathed, _ := other.getSharedLimit(line)
		cut = max(cut, min(other.cut, max(inherited, bequeathed)))
	}
	return cut
}

// checkLimitReturn requires that a primary enforces its limit only once the standby has the commits that have not waited (D2).
func (s *simulation) checkLimitReturn(state *wire.SiteState) {
	line := s.monitor.timelines[state.Mode.Timeline]
	if state.Mode.Role == wire.Role_ROLE_PRIMARY && state.IsLimitEnforced() && line.waived != 0 {
		s.counts["state under a limit that has returned after waived commits"]++
		if cut := s.findConfirmedCut(line); cut < line.waived {
			s.fail("D2 return of the limit", "site %s enforces its limit at the cut %v, and has acknowledged the durable commit %v", state.Site, cut, line.waived)
		}
	}
}

// checkRevealedCommits requires that only a promotion without a bound loses a durable commit, and none a confirmed one.
func (s *simulation) checkRevealedCommits(final *timeline) {
	for _, commit := range s.history.revealedCommits {
		limit, fork := final.getSharedLimit(commit.timeline)
		if commit.timestamp <= limit || fork == nil || commit.timeline.hasFalseOverride && !commit.isConfirmed {
			continue
		}
		s.counts["lost durable commit"]++
		if window := s.monitor.timelines[fork.Id].lossWindow; commit.isConfirmed || window.GetBound() != pb.LossWindow_OPEN_ENDED {
			s.fail("P12 durability", "timeline %x reported the window {%v}, and lost the durable commit at %v (confirmed: %t)", fork.Id, window, commit.timestamp, commit.isConfirmed)
		}
	}
}
