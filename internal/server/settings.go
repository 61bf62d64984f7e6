package server

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/server/transport"
)

// maxListedMemberCount bounds the node IDs in a handshake.
const maxListedMemberCount = 64

// initialSettings are the fields of the configuration file from which `init` derives a
// site's first state. Nodes that had different ones belong to different Raft groups.
type initialSettings struct {
	Role         config.Role `json:"role"`
	ReplicaCount int         `json:"replica_count"`
	Members      []kv.NodeID `json:"members"`
	// DomainHash covers the members' failure domains. It is zero without any.
	DomainHash uint64 `json:"failure_domain_hash,omitempty"`
	// Seed is the ID of the rows that the replicas started with. It is empty without any.
	Seed string `json:"seed,omitempty"`
}

func newInitialSettings(deployment *config.Config, self config.Node) *initialSettings {
	site, _ := deployment.FindSite(self.Site) // A valid configuration has every node's site.
	members := deployment.InitialMembersOf(self.Site)
	settings := &initialSettings{Role: site.Role, ReplicaCount: site.ReplicaCount, Members: config.NodeIDs(members)}
	for _, member := range members {
		if member.FailureDomain != "" {
			settings.DomainHash = xxhash.Sum64String(fmt.Sprint(settings.DomainHash, " ", member.FailureDomain))
		}
	}
	return settings
}

// listFixedSettings returns what the peers must agree with.
func (i identity) listFixedSettings() []transport.FixedSetting {
	settings := []transport.FixedSetting{{Name: "shard_count", Value: strconv.Itoa(i.ShardCount)}}
	if i.Initial == nil {
		return settings
	}
	members := fmt.Sprint(i.Initial.Members)
	if len(i.Initial.Members) > maxListedMemberCount {
		members = fmt.Sprintf("%d nodes with hash %016x", len(i.Initial.Members), xxhash.Sum64String(members))
	}
	if i.Initial.Seed != "" {
		// A site without rows can be refilled by the other one, so only two backups conflict across sites.
		settings = append(settings, transport.FixedSetting{Name: "the state of --from-backup", Value: i.Initial.Seed})
	}
	return append(settings,
		transport.FixedSetting{Name: "--from-backup", Value: cmp.Or(i.Initial.Seed, "none"), IsPerSite: true},
		transport.FixedSetting{Name: "the initial sites.role", Value: string(i.Initial.Role), IsPerSite: true},
		transport.FixedSetting{Name: "the initial sites.replica_count", Value: strconv.Itoa(i.Initial.ReplicaCount), IsPerSite: true},
		transport.FixedSetting{Name: "the hash of the initial nodes.failure_domain", Value: strconv.FormatUint(i.Initial.DomainHash, 16), IsPerSite: true},
		transport.FixedSetting{Name: "the set of nodes without joins_later", Value: members, IsPerSite: true})
}

// describeNode sets what the node says about itself in a handshake.
func (s *server) describeNode(settings *transport.Config) {
	settings.Site, settings.Address, settings.CrossSiteAddress = s.self.Site, s.self.PeerAddress, s.self.PeerAddressFrom("")
	settings.Gate, settings.Settings = s.directory.gate, s.directory.identity.listFixedSettings()
}

// addSettingsStatus adds what only the server knows about the node's settings.
func (s *server) addSettingsStatus(status *pb.SiteStatus) {
	refusals := s.transport.ListRefusals()
	if status.Witness != nil {
		status.Witness.Refusal = refusals[kv.WitnessNode]
	}
	delete(refusals, kv.WitnessNode)
	for _, node := range slices.Sorted(maps.Keys(refusals)) {
		status.PeerRefusals = append(status.PeerRefusals, &pb.PeerRefusal{Node: uint32(node), Reason: refusals[node]})
	}
	initial, configured := s.directory.identity.Initial, newInitialSettings(s.deployment, s.self)
	if initial != nil && configured.ReplicaCount != initial.ReplicaCount && configured.ReplicaCount != int(status.ReplicaCount) {
		status.IgnoredReplicaCount = uint32(configured.ReplicaCount)
	}
}

// checkDeployment returns a status error if a caller has named another deployment.
func (s *server) checkDeployment(names []string) error {
	for _, name := range names {
		if name != s.deployment.DeploymentID {
			return convertError(&pb.Error{Code: pb.Error_PERMISSION_DENIED,
				Message: fmt.Sprintf("node %d has deployment_id %q, expected %q", s.self.ID, s.deployment.DeploymentID, name)})
		}
	}
	return nil
}

func (s *server) rejectOtherDeployments(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.checkDeployment(request.Header.Values(kv.DeploymentHeader)); err != nil {
			writeHTTPError(writer, err)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
