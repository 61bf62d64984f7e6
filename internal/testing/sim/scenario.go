package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/loadmeter"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
)

// The names of the sites. east starts as the primary.
const (
	east = "east"
	west = "west"
)

// scenario is the part of a run that is drawn before it starts.
type scenario struct {
	deployment  *config.Config
	workerCount int
	clientCount int
	// One-way delays within a site and between the sites, and the time of a log sync.
	siteLatency, linkLatency, syncLatency time.Duration
	// maxThinkTime separates a client's operations.
	maxThinkTime time.Duration
	// faultTime is the length of the first phase, and maxFaultGap separates its faults.
	faultTime, maxFaultGap time.Duration
	keyListLimit           int
	// Large values and a small memory budget make checkpoints frequent.
	paddingBytes      int
	workerMemoryBytes int64
}

type siteShape struct{ nodeCount, replicaCount int }

func (s *simulation) createDeployment() {
	deployment := &config.Config{
		DeploymentID: "simulation",
		ShardCount:   drawElement(s, 2, 2, 3, 4),
		LagLimit:     config.Duration{Duration: drawElement(s, 2*time.Second, 2*time.Second, timing.DefaultLagLimit)},
	}
	primaryShape := drawElement(s, siteShape{3, 3}, siteShape{3, 3}, siteShape{3, 3}, siteShape{4, 3})
	if s.options.hasLargePrimary {
		primaryShape.nodeCount, deployment.ShardCount = loadmeter.MinSheddingNodeCount+s.random.IntN(3), drawElement(s, 4, 8, 12)
	}
	deployment.ShardCount = cmp.Or(s.options.shardCount, deployment.ShardCount)
	primaryShape.nodeCount = cmp.Or(s.options.primaryNodeCount, primaryShape.nodeCount)
	addSite(deployment, east, config.Primary, primaryShape)
	standbyShapes := s.options.standbyShapes
	if standbyShapes == nil {
		standbyShapes = []siteShape{{}, {1, 1}, {1, 1}, {2, 1}, {3, 3}}
	}
	if shape := drawElement(s, standbyShapes...); shape.nodeCount > 0 {
		addSite(deployment, west, config.Standby, shape)
		if s.options.hasWitness {
			deployment.Witness, s.witness = newWitnessConfig(), newWitnessMachine(s)
		}
	}
	s.scenario = scenario{
		deployment:        deployment,
		workerCount:       drawElement(s, 1, 1, 2),
		clientCount:       drawElement(s, 3, 5, 8),
		siteLatency:       drawElement(s, 200*time.Microsecond, 2*time.Millisecond, 6*time.Millisecond),
		linkLatency:       drawElement(s, 10*time.Millisecond, 60*time.Millisecond),
		syncLatency:       drawElement(s, 200*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond),
		maxThinkTime:      drawElement(s, 30*time.Millisecond, 100*time.Millisecond),
		faultTime:         drawElement(s, 3*time.Second, 5*time.Second, 10*time.Second),
		maxFaultGap:       drawElement(s, 300*time.Millisecond, time.Second, 2*time.Second),
		keyListLimit:      drawElement(s, 1, 64),
		paddingBytes:      drawElement(s, 0, 0, 4<<10),
		workerMemoryBytes: drawElement[int64](s, 64<<20, 64<<20, 4<<20),
	}
	s.logger.Info("scenario", "shard_count", deployment.ShardCount, "lag_limit", deployment.LagLimit,
		"sites", deployment.Sites, "node_count", len(deployment.Nodes), "settings", s.scenario)
	s.network, s.monitor, s.history = newNetwork(len(deployment.Nodes)), newMonitor(), newHistory()
	for _, settings := range deployment.Nodes {
		s.machines = append(s.machines, newMachine(s, settings, control.NewInitialState(deployment, settings.Site)))
	}
	if s.options.watchesFeed {
		s.drawLogRetention()
	}
	for _, m := range s.machines {
		if !m.settings.JoinsLater {
			m.start()
		}
	}
	if deployment.Witness != nil {
		s.witness.start()
	}
}

// addSite adds shape's nodes, and spare ones that stay off until an operator adds them.
func addSite(deployment *config.Config, name string, role config.Role, shape siteShape) {
	deployment.Sites = append(deployment.Sites, config.Site{Name: name, Role: role, ReplicaCount: shape.replicaCount})
	for index := range max(shape.nodeCount+1, safeReplicaCount) {
		id := kv.NodeID(len(deployment.Nodes) + 1)
		deployment.Nodes = append(deployment.Nodes, config.Node{
			ID: id, Site: name, JoinsLater: index >= shape.nodeCount,
			PeerAddress: fmt.Sprintf("node%d.invalid:1", id), ClientAddress: fmt.Sprintf("node%d.invalid:2", id),
		})
	}
}

func (s *simulation) hasStandby() bool { return len(s.scenario.deployment.Sites) > 1 }

func (s *simulation) drawSite() string { return drawElement(s, s.scenario.deployment.Sites...).Name }

func getOtherSite(site string) string {
	if site == east {
		return west
	}
	return east
}

// listMachines returns the machines of site that have ever been started.
func (s *simulation) listMachines(site string) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.settings.Site != site || m.startCount == 0 })
}

func (s *simulation) drawMachine(site string) *machine {
	return drawElement(s, s.listMachines(site)...)
}
