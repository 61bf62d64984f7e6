package control

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// advanceWithWriteTimes runs the site for duration while the log of node i+1 reports
// consecutive writes of writeTimes[i]. It returns how often each node began to drain.
func (s *testSite) advanceWithWriteTimes(duration time.Duration, writeTimes ...time.Duration) []int {
	drainCounts := make([]int, len(s.nodes))
	for elapsed := time.Duration(0); elapsed < duration; elapsed += timing.TickInterval {
		var wasDraining []bool
		for index, n := range s.nodes {
			// The nodes' writes are out of phase.
			n.log.Stats.SyncStall = (elapsed+time.Duration(index)*70*time.Millisecond)%writeTimes[index] + 1
			wasDraining = append(wasDraining, isDraining(n))
		}
		s.advance(timing.TickInterval)
		for index, n := range s.nodes {
			if isDraining(n) && !wasDraining[index] {
				drainCounts[index]++
			}
		}
	}
	return drainCounts
}

func isDraining(n *testNode) bool { return getLast[*wire.Liveness](n).Draining }

const fastWrite = time.Millisecond

func TestDiskDrainsOnlyIfSlowerThanMostPeers(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		writeTimes []time.Duration
		expected   []int
	}{
		"one slow disk":          {[]time.Duration{200 * ms, fastWrite, fastWrite}, []int{1, 0, 0}},
		"one slightly slow disk": {[]time.Duration{40 * ms, fastWrite, fastWrite}, []int{1, 0, 0}},
		"below the minimum":      {[]time.Duration{15 * ms, fastWrite, fastWrite}, []int{0, 0, 0}},
		"two slow disks of five": {[]time.Duration{200 * ms, 200 * ms, fastWrite, fastWrite, fastWrite}, []int{1, 1, 0, 0, 0}},
		"a slow majority":        {[]time.Duration{200 * ms, 200 * ms, fastWrite}, []int{0, 0, 0}},
		"a shared slow disk":     {[]time.Duration{300 * ms, 200 * ms, 150 * ms}, []int{0, 0, 0}},
		"shared long writes":     {[]time.Duration{700 * ms, 800 * ms, 900 * ms}, []int{0, 0, 0}},
		"a shared stall":         {[]time.Duration{time.Hour, time.Hour, time.Hour}, []int{0, 0, 0}},
		"a stall beside slow":    {[]time.Duration{time.Hour, 200 * ms, 200 * ms}, []int{1, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, config.Primary, len(test.writeTimes))
			if counts := s.advanceWithWriteTimes(20*time.Second, test.writeTimes...); !slices.Equal(counts, test.expected) {
				t.Fatalf("the nodes began to drain %v times, expected %v", counts, test.expected)
			}
			if leader := s.getLeader().id; test.expected[leader-1] != 0 || test.expected[0] == 0 && leader != 1 {
				t.Fatalf("node %d leads the control group", leader)
			}
			for index, node := range s.nodes[2].agent.GetStatus().Nodes {
				if node.SlowDisk != (test.expected[index] != 0) {
					t.Errorf("node 3 reports {%v}", node)
				}
			}
			counts := s.advanceWithWriteTimes(timing.MinSlowHoldTime+5*time.Second, slices.Repeat([]time.Duration{fastWrite}, len(s.nodes))...)
			if slices.Max(counts) > 0 || slices.ContainsFunc(s.nodes, isDraining) || s.getLeader().id != 1 {
				t.Fatalf("after the recovery, the nodes began to drain %v times and node %d leads", counts, s.getLeader().id)
			}
		})
	}
}

func TestStallDrainsAtOnceAndBurstDoesNot(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	for range 10 {
		if counts := s.advanceWithWriteTimes(800*time.Millisecond, 200*time.Millisecond, fastWrite, fastWrite); counts[0] > 0 {
			t.Fatal("a burst of slow writes made node 1 drain")
		}
		s.advanceWithWriteTimes(2*time.Second, fastWrite, fastWrite, fastWrite)
	}
	s.advanceWithWriteTimes(timing.DiskStallThreshold+2*timing.NodeHeartbeatInterval, time.Hour, fastWrite, fastWrite)
	if peers := getLast[*wire.Liveness](s.nodes[1]).DrainingPeers; !slices.Equal(peers, []uint32{1}) || s.getLeader().id == 1 {
		t.Fatalf("draining peers are %v and node %d leads, expected node 1 to hand over", peers, s.getLeader().id)
	}
}

func TestStallMovesNoLeadershipWhileEveryMajorityNeedsTheDisk(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.nodes[2].isPaused = true
	s.advance(time.Second)
	s.advanceWithWriteTimes(2*timing.DiskStallThreshold, time.Hour, fastWrite, fastWrite)
	if !isDraining(s.nodes[0]) || s.getLeader().id != 1 {
		t.Fatalf("node 1 drains: %v, and node %d leads, expected node 1 to drain and to lead", isDraining(s.nodes[0]), s.getLeader().id)
	}
	s.nodes[0].agent.StartDraining()
	s.advanceWithWriteTimes(time.Second, time.Hour, fastWrite, fastWrite)
	if leader := s.getLeader().id; leader != 2 {
		t.Fatalf("node %d leads, expected node 1 to hand over before it stops", leader)
	}
}

func TestIntermittentlySlowDiskStopsFlapping(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	drainCount := 0
	for range 10 {
		drainCount += s.advanceWithWriteTimes(3*time.Second, 200*time.Millisecond, fastWrite, fastWrite)[0]
		s.advanceWithWriteTimes(8*time.Second, fastWrite, fastWrite, fastWrite)
	}
	// The hold times are 3 s, 6 s and 12 s, and the last outlasts the fast phases.
	if drainCount != 3 {
		t.Fatalf("node 1 began to drain %d times, expected 3", drainCount)
	}
}
