package control

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// reportCPUWaits gives the nodes their waits, in microseconds, for duration. Each has its own cores unless sharesCores.
func (s *testSite) reportCPUWaits(duration time.Duration, sharesCores bool, waitsUs ...time.Duration) {
	for ; duration > 0; duration -= timing.NodeHeartbeatInterval {
		for index, n := range s.nodes {
			poolID := uint64(n.id)
			if sharesCores {
				poolID = 1
			}
			n.agent.RecordCPUWait(waitsUs[index]*time.Microsecond, poolID)
		}
		s.advance(timing.NodeHeartbeatInterval)
	}
}

func (s *testSite) requireSlowCPUs(expectedLeader kv.NodeID, expected ...uint32) {
	s.t.Helper()
	for index, node := range s.nodes[2].agent.GetStatus().Nodes {
		if isSlow := slices.Contains(expected, node.Id); node.SlowCpu != isSlow || isDraining(s.nodes[index]) != isSlow || node.SlowNetwork {
			s.t.Errorf("node 3 reports {%v}, expected SlowCpu and draining to be %v, and no other cause", node, isSlow)
		}
	}
	if leader := s.getLeader().id; leader != expectedLeader {
		s.t.Errorf("node %d leads the control group, expected node %d", leader, expectedLeader)
	}
}

func TestNodeDrainsOnlyIfItWaitsLongerForACoreThanMostPeers(t *testing.T) {
	for name, test := range map[string]struct {
		waitsUs        []time.Duration
		sharesCores    bool
		version        version.Deployment
		expectedLeader kv.NodeID
		expected       []uint32
	}{
		"one slow node":     {[]time.Duration{3000, 100, 100, 100, 100}, false, version.V6, 2, []uint32{1}},
		"two slow nodes":    {[]time.Duration{3000, 3000, 100, 100, 100, 100}, false, version.V6, 3, []uint32{1, 2}},
		"a slow site":       {[]time.Duration{3000, 2000, 2500, 2000, 3000}, false, version.V6, 1, nil},
		"below the minimum": {[]time.Duration{110, 20, 20, 20, 20}, false, version.V6, 1, nil},
		"the same cores":    {[]time.Duration{3000, 100, 100, 100, 100}, true, version.V6, 1, nil},
		"an older version":  {[]time.Duration{3000, 100, 100, 100, 100}, false, version.V5, 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiteAtVersion(t, config.Primary, len(test.waitsUs), test.version)
			s.reportCPUWaits(time.Second, test.sharesCores, 100, 100, 100, 100, 100, 100)
			s.reportCPUWaits(700*time.Millisecond, test.sharesCores, test.waitsUs...)
			s.requireSlowCPUs(test.expectedLeader, test.expected...)
			s.reportCPUWaits(5*time.Second, test.sharesCores, test.waitsUs...)
			s.requireSlowCPUs(test.expectedLeader, test.expected...)
			s.reportCPUWaits(timing.MinSlowHoldTime+4*time.Second, test.sharesCores, 100, 100, 100, 100, 100, 100)
			s.requireSlowCPUs(1)
		})
	}
}

func TestShortLackOfCPUMovesNothing(t *testing.T) {
	s := newSiteAtVersion(t, config.Primary, 3, version.V6)
	for range 10 {
		s.reportCPUWaits(300*time.Millisecond, false, 100, 100, 100)
		s.reportCPUWaits(200*time.Millisecond, false, 5000, 100, 100)
		s.requireSlowCPUs(1)
	}
}

func TestFirstLongWaitCountsAsStarvation(t *testing.T) {
	s := newSiteAtVersion(t, config.Primary, 3, version.V6)
	s.reportCPUWaits(time.Second, false, 100, 100, 100)
	for wait, expected := range map[time.Duration]bool{timing.MinSlowCPUWait / 2: false, timing.MinSlowCPUWait: true} {
		if isStarved := s.nodes[0].agent.RecordCPUWait(wait, 1); isStarved != expected {
			t.Errorf("a wait of %v returned isStarved %t, expected %t", wait, isStarved, expected)
		}
	}
}

func TestOnlyTheSlowestThirdDrains(t *testing.T) {
	s := newSiteAtVersion(t, config.Primary, 4, version.V6)
	s.reportCPUWaits(time.Second, false, 100, 100, 100, 2000)
	s.reportCPUWaits(time.Second, false, 100, 100, 3000, 2000)
	s.requireSlowCPUs(1, 4)
	s.reportCPUWaits(time.Second, false, 100, 100, 3000, 100)
	s.requireSlowCPUs(1, 3)
}

func TestSequencerLeavesANodeThatIsOnlySomewhatSlower(t *testing.T) {
	s := newSiteAtVersion(t, config.Primary, 3, version.V6)
	s.reportCPUWaits(3*time.Second, false, 350, 100, 200)
	s.requireSlowCPUs(2)
	s.reportCPUWaits(10*time.Second, false, 200, 100, 200)
	s.requireSlowCPUs(2)
}

func TestLackOfCPUIsNotReportedAsSlowNetwork(t *testing.T) {
	s := newSiteAtVersion(t, config.Primary, 3, version.V6)
	s.nodes[0].sendDelay = 30 * time.Millisecond
	s.reportCPUWaits(4*time.Second, false, 5000, 100, 100)
	s.requireSlowCPUs(2, 1)
}
