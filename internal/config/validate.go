package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// Limits on settings.
const (
	MaxReplicaCount  = 7
	MinCache         = 8 * MiB
	MaxWorkerCount   = 256
	MinMemory        = 64 * MiB
	MinLogRetention  = MiB
	MinCommitArchive = MiB
)

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
)

// validator collects every error, so that one run reports them all.
type validator struct {
	errs []error
	// owners maps each resource that must be unique to the field that claimed it.
	owners map[string]string
}

func (v *validator) reject(field, format string, arguments ...any) {
	v.errs = append(v.errs, fmt.Errorf("%s: %s", field, fmt.Sprintf(format, arguments...)))
}

func (v *validator) claim(field, resource string) {
	if owner, isClaimed := v.owners[resource]; isClaimed {
		v.reject(field, "%s is already used by %s", resource, owner)
		return
	}
	v.owners[resource] = field
}

// Validate returns an error that names every invalid field.
func (c *Config) Validate() error {
	if err := checkFormatVersion(c.FormatVersion); err != nil {
		return err
	}
	v := &validator{owners: map[string]string{}}
	v.checkName("deployment_id", c.DeploymentID)
	if c.ShardCount < 1 || c.ShardCount > kv.MaxShardCount {
		v.reject("shard_count", "%d is outside 1 to %d", c.ShardCount, kv.MaxShardCount)
	}
	if delay := c.RereplicationDelay; delay.Duration != 0 && delay.Duration < time.Second {
		v.reject("rereplication_delay", "%v is below the minimum of 1s; \"0s\" turns re-replication off", delay)
	}
	if delay := c.AutoSuspendDelay; delay.Duration != 0 && delay.Duration < time.Second {
		v.reject("auto_suspend_delay", "%v is below the minimum of 1s; \"0s\" turns automatic suspension off", delay)
	}
	if delay := c.AutoFailoverDelay; delay.Duration != 0 && delay.Duration < timing.MinAutoFailoverDelay {
		v.reject("auto_failover_delay", "%v is below the minimum of %v; \"0s\" turns automatic failover off", delay, timing.MinAutoFailoverDelay)
	}
	if minRate := 64 * KiB; c.RefillRate != 0 && c.RefillRate < minRate {
		v.reject("refill_rate", "%v is below the minimum of %v; omit the field for no limit", c.RefillRate, minRate)
	}
	if c.LagLimit.Duration < timing.MinLagLimit {
		v.reject("lag_limit", "%v is below the minimum of %v", c.LagLimit, timing.MinLagLimit)
	}
	v.checkBudgets("budgets.", c.Budgets)
	v.checkSites(c)
	for index, node := range c.Nodes {
		v.checkNode(c, fmt.Sprintf("nodes[%d].", index), node)
	}
	v.checkWitness(c)
	return errors.Join(v.errs...)
}

func checkFormatVersion(version int) error {
	switch {
	case version > FormatVersion:
		return fmt.Errorf("format_version: %d is newer than version %d, which this binary reads; upgrade plimsoll", version, FormatVersion)
	case version < 1:
		return fmt.Errorf("format_version: missing or below 1; the current version is %d", FormatVersion)
	}
	return nil
}

func (v *validator) checkName(field, name string) {
	if !namePattern.MatchString(name) {
		v.reject(field, "%q is not a name of 1 to 63 letters, digits, '-' or '_'", name)
	}
}

func (v *validator) checkBudgets(prefix string, budgets Budgets) {
	if budgets.Memory != 0 && budgets.Memory < MinMemory {
		v.reject(prefix+"memory", "%v is below the minimum of %v", budgets.Memory, MinMemory)
	}
	if budgets.Cache != 0 && budgets.Cache < MinCache {
		v.reject(prefix+"cache", "%v is below the minimum of %v", budgets.Cache, MinCache)
	}
	if budgets.LogRetention != 0 && budgets.LogRetention < MinLogRetention {
		v.reject(prefix+"log_retention", "%v is below the minimum of %v", budgets.LogRetention, MinLogRetention)
	}
	if budgets.CommitArchive != 0 && budgets.CommitArchive < MinCommitArchive {
		v.reject(prefix+"commit_archive", "%v is below the minimum of %v", budgets.CommitArchive, MinCommitArchive)
	}
	if budgets.MinFreeDisk < 0 {
		v.reject(prefix+"min_free_disk", "%v is negative", budgets.MinFreeDisk)
	}
	if budgets.WorkerCount < 0 || budgets.WorkerCount > MaxWorkerCount {
		v.reject(prefix+"worker_count", "%d is outside 0 to %d", budgets.WorkerCount, MaxWorkerCount)
	}
}

func (v *validator) checkSites(c *Config) {
	hasPrimary := false
	for index, site := range c.Sites {
		prefix := fmt.Sprintf("sites[%d].", index)
		v.checkName(prefix+"name", site.Name)
		v.claim(prefix+"name", fmt.Sprintf("name %q", site.Name))
		if site.Role == Primary || site.Role == Standby {
			v.claim(prefix+"role", fmt.Sprintf("role %q", site.Role))
		} else {
			v.reject(prefix+"role", "%q is neither %q nor %q", site.Role, Primary, Standby)
		}
		hasPrimary = hasPrimary || site.Role == Primary
		if site.ReplicaCount < 1 || site.ReplicaCount > MaxReplicaCount {
			v.reject(prefix+"replica_count", "%d is outside 1 to %d", site.ReplicaCount, MaxReplicaCount)
		} else if memberCount := len(c.InitialMembersOf(site.Name)); site.ReplicaCount > memberCount {
			v.reject(prefix+"replica_count", "%d exceeds the %d nodes of site %q that are not marked joins_later",
				site.ReplicaCount, memberCount, site.Name)
		}
	}
	if !hasPrimary {
		v.reject("sites", "no site has role %q", Primary)
	}
}

func (v *validator) checkNode(c *Config, prefix string, node Node) {
	if node.ID < 1 || node.ID > kv.MaxNodeID {
		v.reject(prefix+"id", "%d is outside 1 to %d", node.ID, kv.MaxNodeID)
	} else {
		v.claim(prefix+"id", fmt.Sprintf("ID %d", node.ID))
	}
	if _, err := c.FindSite(node.Site); err != nil {
		v.reject(prefix+"site", "%v", err)
	}
	if node.FailureDomain != "" {
		v.checkName(prefix+"failure_domain", node.FailureDomain)
	} else if slices.ContainsFunc(c.NodesOf(node.Site), func(other Node) bool { return other.FailureDomain != "" }) {
		v.reject(prefix+"failure_domain", "missing, although other nodes of site %q have one", node.Site)
	}
	location := fmt.Sprintf("site %q", node.Site)
	v.checkEndpoint(c, location, prefix+"peer", node.PeerAddress, node.PeerListenAddress)
	v.checkEndpoint(c, location, prefix+"client", node.ClientAddress, node.ClientListenAddress)
	v.checkEndpoint(c, location, prefix+"http", node.HTTPAddress, node.HTTPListenAddress)
	if node.CrossSitePeerAddress != "" {
		if err := checkDialAddress(node.CrossSitePeerAddress); err != nil {
			v.reject(prefix+"cross_site_peer_address", "%v", err)
		}
	}
	if node.DataDirectory == "" {
		v.reject(prefix+"data_directory", "missing")
	} else if host, _, err := net.SplitHostPort(node.PeerAddress); err == nil {
		v.claim(prefix+"data_directory",
			fmt.Sprintf("directory %q on host %s of site %q", filepath.Clean(node.DataDirectory), host, node.Site))
	}
	v.checkBudgets(prefix+"budgets.", node.Budgets)
}

// checkEndpoint checks the fields NAME_address and NAME_listen_address. Locations
// may be separate networks, so an address need only be unique within its location.
func (v *validator) checkEndpoint(c *Config, location, name, address, listenAddress string) {
	field := name + "_address"
	if err := checkDialAddress(address); err != nil {
		v.reject(field, "%v", err)
		return
	}
	v.claim(field, fmt.Sprintf("address %s of %s", strings.ToLower(address), location))

	listenAddress = cmp.Or(listenAddress, address)
	if listenAddress != address {
		field = name + "_listen_address"
	}
	host, err := parseHost(listenAddress)
	if err != nil {
		v.reject(field, "%v", err)
	} else if !IsLoopback(host) && !c.UsesTLS() && !c.Security.AllowInsecure {
		v.reject(field, "%s is beyond loopback and TLS is off; set security.tls_directory, or security.allow_insecure = true", listenAddress)
	}
}

func checkDialAddress(address string) error {
	host, err := parseHost(address)
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("%q cannot be dialed; name the host here, and put a wildcard in the listen address", address)
	}
	return err
}

// parseHost checks that address is host:port and returns the host, which may be empty.
func parseHost(address string) (string, error) {
	if address == "" {
		return "", errors.New("missing")
	}
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("%q is not of the form host:port", address)
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return "", fmt.Errorf("%q does not end in a port from 1 to 65535", address)
	}
	if _, err := netip.ParseAddr(host); err != nil && host != "" && !hostPattern.MatchString(host) {
		return "", fmt.Errorf("%q does not start with a host name or IP address", address)
	}
	return host, nil
}

// IsLoopback reports whether host can be reached only from its own machine.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// CheckNodeCount returns why a membership change may not leave site with nodeCount nodes and replicaCount replicas per shard, or nil.
func CheckNodeCount(site string, nodeCount, replicaCount int) error {
	if nodeCount < replicaCount {
		return fmt.Errorf("site %q would have %d nodes for %d replicas per shard: add a node or lower the replica count first", site, nodeCount, replicaCount)
	}
	return nil
}
