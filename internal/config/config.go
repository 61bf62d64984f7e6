// Package config reads, validates and writes a deployment's configuration: one
// TOML file that describes both sites and is the same on every machine.
//
// A Config returned by Load has passed Validate, has its defaults filled in and
// holds only absolute paths. Site roles, replica counts and membership are
// initial values: once a site runs, its control group is the authority.
package config

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// FormatVersion is the newest file format that this binary reads.
	FormatVersion = 1
	// FileName is the name of the configuration file in a deployment's directory.
	FileName = "plimsoll.toml"
)

// Defaults for omitted fields.
const (
	DefaultShardCount          = 64
	DefaultRereplicationDelay  = 15 * time.Minute
	DefaultPrimaryReplicaCount = 3
	DefaultStandbyReplicaCount = 1
)

// Role is the role that a site has when the deployment is initialized.
type Role string

// The roles of a site.
const (
	Primary Role = "primary"
	Standby Role = "standby"
)

// Config describes a deployment.
type Config struct {
	FormatVersion int        `toml:"format_version"`
	DeploymentID  string     `toml:"deployment_id"`
	ShardCount    int        `toml:"shard_count"`
	LagLimit      Duration   `toml:"lag_limit"`
	LogLevel      slog.Level `toml:"log_level"`
	Security      Security   `toml:"security"`
	Debug         Debug      `toml:"debug"`
	// RereplicationDelay is how long a node must be dead until its replicas are rebuilt on others. Zero means never.
	RereplicationDelay Duration `toml:"rereplication_delay"`
	// RefillRate bounds the bytes per second of all refills from the other site. Zero is no limit.
	RefillRate ByteSize `toml:"refill_rate"`
	// AutoSuspendDelay is how long the standby must make no progress until the lag limit is lifted. That keeps
	// the primary writing without an operator, but leaves a forced failover's loss unbounded, so the default is
	// zero, for never. Set it where availability matters more. See journal/standby-machines.md.
	AutoSuspendDelay Duration `toml:"auto_suspend_delay"`
	// AutoFailoverDelay is how long neither the standby nor the witness must have heard the primary until the standby promotes
	// itself. Clients then commit again within 2 s, but up to one lag limit of acknowledged commits goes to the reconciliation log,
	// so the default is zero, for never. Set it where an outage costs more. See journal/automatic-failover.md.
	AutoFailoverDelay Duration `toml:"auto_failover_delay"`
	// AllowFewerReplicas lets that standby accept writes with fewer replicas per shard than the primary has.
	AllowFewerReplicas bool `toml:"allow_fewer_replicas"`
	// Budgets applies to every node that does not set its own. See BudgetsOf.
	Budgets Budgets `toml:"budgets"`
	// Sites has one primary and at most one standby.
	Sites []Site `toml:"sites"`
	Nodes []Node `toml:"nodes"`
	// Witness is nil if the file has none.
	Witness *Witness `toml:"witness"`
}

// Security selects transport security.
type Security struct {
	// TLSDirectory holds the certificates. Empty disables TLS and authentication.
	TLSDirectory string `toml:"tls_directory"`
	// AllowInsecure permits listening beyond loopback without TLS.
	AllowInsecure bool `toml:"allow_insecure"`
}

// Debug enables HTTP endpoints that are not served by default.
type Debug struct {
	Profiling     bool `toml:"profiling"`
	FaultControls bool `toml:"fault_controls"`
}

// Budgets bounds a node's use of its machine. Zero means derived from the machine.
type Budgets struct {
	Memory       ByteSize `toml:"memory"`
	Cache        ByteSize `toml:"cache"`
	LogRetention ByteSize `toml:"log_retention"`
	MinFreeDisk  ByteSize `toml:"min_free_disk"`
	WorkerCount  int      `toml:"worker_count"`

	// CommitArchive can only lower the default, which follows the free disk space.
	CommitArchive ByteSize `toml:"commit_archive"`
	// OutageLog is nil for DefaultOutageLog, because zero turns the logs off.
	OutageLog *ByteSize `toml:"outage_log"`
}

// DefaultOutageLog covers about 18 hours of a dead standby node in the deployment of docs/operate/sizing.md.
const DefaultOutageLog = 512 * GiB

// GetOutageLogBytes returns OutageLog or its default.
func (b Budgets) GetOutageLogBytes() uint64 {
	return uint64(*cmp.Or(b.OutageLog, new(DefaultOutageLog)))
}

// Site is a group of nodes that holds a full copy of the data.
type Site struct {
	Name         string `toml:"name"`
	Role         Role   `toml:"role"`
	ReplicaCount int    `toml:"replica_count"`
}

// Node is one process with one data directory.
type Node struct {
	ID   kv.NodeID `toml:"id"`
	Site string    `toml:"site"`
	// FailureDomain names what the node may fail together with, such as a rack. It is optional.
	FailureDomain string `toml:"failure_domain"`

	// The host:port addresses that others dial.
	PeerAddress   string `toml:"peer_address"`
	ClientAddress string `toml:"client_address"`
	HTTPAddress   string `toml:"http_address"`
	// CrossSitePeerAddress replaces PeerAddress for the other site. See PeerAddressFrom.
	CrossSitePeerAddress string `toml:"cross_site_peer_address"`

	// The addresses to bind. Load sets an omitted one to the dialed address.
	PeerListenAddress   string `toml:"peer_listen_address"`
	ClientListenAddress string `toml:"client_listen_address"`
	HTTPListenAddress   string `toml:"http_listen_address"`

	DataDirectory string `toml:"data_directory"`
	// JoinsLater marks a node that enters its site through `node add`.
	JoinsLater bool    `toml:"joins_later"`
	Budgets    Budgets `toml:"budgets"`
}

// New returns a Config with default settings, a random deployment ID and no sites.
func New() *Config {
	return &Config{
		FormatVersion: FormatVersion,
		DeploymentID:  NewDeploymentID(),
		ShardCount:    DefaultShardCount,
		LagLimit:      Duration{timing.DefaultLagLimit},

		RereplicationDelay: Duration{DefaultRereplicationDelay},
	}
}

// NewDeploymentID returns 16 random hexadecimal digits.
func NewDeploymentID() string {
	var id [8]byte
	_, _ = rand.Read(id[:]) // Documented to never fail.
	return hex.EncodeToString(id[:])
}

// FindNode returns the node with the given ID.
func (c *Config) FindNode(id kv.NodeID) (Node, error) {
	index := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.ID == id })
	if index < 0 {
		return Node{}, fmt.Errorf("node %d is not in the configuration, which has nodes %v", id, NodeIDs(c.Nodes))
	}
	return c.Nodes[index], nil
}

// FindSite returns the site with the given name.
func (c *Config) FindSite(name string) (Site, error) {
	names := make([]string, len(c.Sites))
	for index, site := range c.Sites {
		if site.Name == name {
			return site, nil
		}
		names[index] = site.Name
	}
	return Site{}, fmt.Errorf("site %q is not in the configuration, which has sites %q", name, names)
}

// FindOtherSite returns the site that is not called name, and false if there is none.
func (c *Config) FindOtherSite(name string) (Site, bool) {
	for _, site := range c.Sites {
		if site.Name != name {
			return site, true
		}
	}
	return Site{}, false
}

// NodesOf returns all nodes of a site, in file order.
func (c *Config) NodesOf(site string) []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return node.Site != site })
}

// InitialMembersOf returns the nodes that bootstrap a site, in ascending ID order.
func (c *Config) InitialMembersOf(site string) []Node {
	members := slices.DeleteFunc(c.NodesOf(site), func(node Node) bool { return node.JoinsLater })
	slices.SortFunc(members, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	return members
}

// BudgetsOf returns node's budgets, with the deployment's for those it omits.
func (c *Config) BudgetsOf(node Node) Budgets {
	return Budgets{
		Memory:       cmp.Or(node.Budgets.Memory, c.Budgets.Memory),
		Cache:        cmp.Or(node.Budgets.Cache, c.Budgets.Cache),
		LogRetention: cmp.Or(node.Budgets.LogRetention, c.Budgets.LogRetention),
		MinFreeDisk:  cmp.Or(node.Budgets.MinFreeDisk, c.Budgets.MinFreeDisk),
		WorkerCount:  cmp.Or(node.Budgets.WorkerCount, c.Budgets.WorkerCount),

		CommitArchive: cmp.Or(node.Budgets.CommitArchive, c.Budgets.CommitArchive),
		OutageLog:     cmp.Or(node.Budgets.OutageLog, c.Budgets.OutageLog),
	}
}

// HasDefaultRereplicationDelay lets a written file omit the field, which the first release refuses.
func (c *Config) HasDefaultRereplicationDelay() bool {
	return c.RereplicationDelay.Duration == DefaultRereplicationDelay
}

// UsesTLS reports whether connections are encrypted and authenticated.
func (c *Config) UsesTLS() bool { return c.Security.TLSDirectory != "" }

// PeerAddressFrom returns the address at which a node of the given site dials n.
func (n Node) PeerAddressFrom(site string) string {
	if site == n.Site {
		return n.PeerAddress
	}
	return cmp.Or(n.CrossSitePeerAddress, n.PeerAddress)
}

// NodeIDs returns the IDs of nodes.
func NodeIDs(nodes []Node) []kv.NodeID {
	ids := make([]kv.NodeID, len(nodes))
	for index, node := range nodes {
		ids[index] = node.ID
	}
	return ids
}

// ClientAddresses returns the gRPC addresses of nodes.
func ClientAddresses(nodes []Node) []string {
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.ClientAddress
	}
	return addresses
}

// FormatHTTPURL returns the base URL of node's HTTP address.
func (c *Config) FormatHTTPURL(node Node) string {
	if c.UsesTLS() {
		return "https://" + node.HTTPAddress
	}
	return "http://" + node.HTTPAddress
}
