package localcluster

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"runtime"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/sys/machine"
)

// The sites' names. East starts as the primary and West as the standby.
const (
	East = "east"
	West = "west"
)

// DefaultNodeCount is the default size of each site.
const DefaultNodeCount = 3

const (
	maxNodeCount = 500
	// The retained logs of all nodes together may use a quarter of the free disk.
	diskDivisor = 4
	// A longer log is recycled later, which makes a virtual disk stall (journal/disk-priority.md).
	minLogRetention, maxLogRetention = 64 * config.MiB, config.GiB
	minFreeDisk                      = 128 * config.MiB
)

// Options describes a new cluster. Zero fields select the defaults.
type Options struct {
	// Directory holds all files. If empty, a temporary one is used and Close removes it.
	Directory string
	// Binary is the path of plimsoll. The default is the running executable.
	Binary string
	// IsDetached lets the processes outlive the caller.
	IsDetached bool

	// Nodes are numbered from 1, the primary's first.
	PrimaryNodeCount, StandbyNodeCount int
	// The defaults are 3 (or the node count, if lower) and 1.
	PrimaryReplicaCount, StandbyReplicaCount int
	OmitStandby, HasWitness                  bool
	ShardCount                               int
	LagLimit                                 time.Duration
	// RereplicationDelay is rereplication_delay. Nil selects the default.
	RereplicationDelay *time.Duration
	// These are as in config.Config.
	AutoSuspendDelay, AutoFailoverDelay time.Duration
	AllowFewerReplicas                  bool
	RefillRate                          config.ByteSize
	// FailureDomainCount, unless it is zero, divides the nodes of each site among that many racks.
	FailureDomainCount int
	// Link defaults to DefaultLink.
	Link *Link

	UseTLS   bool
	Debug    config.Debug
	LogLevel slog.Level
	// Budgets applies to each node. The defaults divide the machine among the nodes.
	Budgets config.Budgets
	// MaxProcs is each node's GOMAXPROCS. The default follows its share of the replicas.
	MaxProcs int
	// Environment holds extra NAME=VALUE pairs for the nodes.
	Environment []string
	// PreferredPort, a multiple of 100, starts the cluster's port range if that range is free.
	PreferredPort int
}

type siteLayout struct {
	config.Site
	nodeCount int
}

func (o Options) getSiteLayouts() ([]siteLayout, error) {
	primaryNodeCount := cmp.Or(o.PrimaryNodeCount, DefaultNodeCount)
	primaryReplicaCount := cmp.Or(o.PrimaryReplicaCount, min(config.DefaultPrimaryReplicaCount, primaryNodeCount))
	layouts := []siteLayout{{config.Site{Name: East, Role: config.Primary, ReplicaCount: primaryReplicaCount}, primaryNodeCount}}
	if !o.OmitStandby {
		site := config.Site{Name: West, Role: config.Standby, ReplicaCount: cmp.Or(o.StandbyReplicaCount, config.DefaultStandbyReplicaCount)}
		layouts = append(layouts, siteLayout{site, cmp.Or(o.StandbyNodeCount, DefaultNodeCount)})
	}
	for _, layout := range layouts {
		if layout.nodeCount < 1 || layout.nodeCount > maxNodeCount {
			return nil, fmt.Errorf("%s node count %d is outside 1 to %d", layout.Role, layout.nodeCount, maxNodeCount)
		}
	}
	return layouts, nil
}

func countNodes(layouts []siteLayout) (nodeCount int) {
	for _, layout := range layouts {
		nodeCount += layout.nodeCount
	}
	return nodeCount
}

func (o Options) buildConfig(directory string, layouts []siteLayout, ports portRange) (*config.Config, error) {
	cfg := config.New()
	cfg.ShardCount = cmp.Or(o.ShardCount, cfg.ShardCount)
	cfg.LagLimit.Duration = cmp.Or(o.LagLimit, cfg.LagLimit.Duration)
	cfg.LogLevel, cfg.Debug = o.LogLevel, o.Debug
	cfg.RefillRate, cfg.AutoSuspendDelay.Duration = o.RefillRate, o.AutoSuspendDelay
	cfg.AutoFailoverDelay.Duration, cfg.AllowFewerReplicas = o.AutoFailoverDelay, o.AllowFewerReplicas
	if o.RereplicationDelay != nil {
		cfg.RereplicationDelay.Duration = *o.RereplicationDelay
	}
	if o.UseTLS {
		cfg.Security.TLSDirectory = filepath.Join(directory, "tls")
	}
	for _, layout := range layouts {
		cfg.Sites = append(cfg.Sites, layout.Site)
		for index := range layout.nodeCount {
			node := buildNode(directory, kv.NodeID(len(cfg.Nodes)+1), layout.Name, ports)
			if o.FailureDomainCount > 0 {
				node.FailureDomain = fmt.Sprint("rack-", index*o.FailureDomainCount/layout.nodeCount+1)
			}
			cfg.Nodes = append(cfg.Nodes, node)
		}
	}
	if o.HasWitness {
		cfg.Witness = buildWitness(directory, ports)
	}
	var err error
	cfg.Budgets, err = shareDisk(o.Budgets, directory, len(cfg.Nodes))
	return cfg, err
}

func buildNode(directory string, id kv.NodeID, site string, ports portRange) config.Node {
	return config.Node{
		ID:                   id,
		Site:                 site,
		ClientAddress:        ports.getAddress(id, clientPort),
		HTTPAddress:          ports.getAddress(id, httpPort),
		PeerAddress:          ports.getAddress(id, peerPort),
		CrossSitePeerAddress: ports.getAddress(id, linkPort),
		DataDirectory:        filepath.Join(directory, "data", formatNodeName(id)),
	}
}

// shareDisk fills the zero disk budgets for nodeCount nodes, each of which would
// otherwise assume that it has the disk to itself. Nodes divide the memory themselves.
func shareDisk(budgets config.Budgets, directory string, nodeCount int) (config.Budgets, error) {
	disk, err := machine.GetDiskSpace(directory)
	if err != nil {
		return budgets, err
	}
	share := config.ByteSize(disk.FreeBytes) / diskDivisor / config.ByteSize(nodeCount)
	budgets.LogRetention = cmp.Or(budgets.LogRetention, min(max(share-share%config.MiB, minLogRetention), maxLogRetention))
	budgets.MinFreeDisk = cmp.Or(budgets.MinFreeDisk, minFreeDisk)
	return budgets, nil
}

// computeMaxProcs divides the cores by each node's share of the replicas. With the
// Go default, every process would spin idle threads on all cores.
func computeMaxProcs(cfg *config.Config, siteName string) int {
	const (
		oversubscription = 1.25
		// A node with few replicas still coordinates transactions after a promotion.
		minSiteWeight = 1.5
	)
	var totalWeight, nodeWeight float64
	for _, site := range cfg.Sites {
		siteWeight := max(float64(site.ReplicaCount), minSiteWeight)
		totalWeight += siteWeight
		if site.Name == siteName {
			nodeWeight = siteWeight / float64(len(cfg.InitialMembersOf(site.Name)))
		}
	}
	coreCount := runtime.GOMAXPROCS(0)
	share := int(math.Ceil(float64(coreCount) * oversubscription * nodeWeight / totalWeight))
	return max(2, min(share, coreCount))
}
