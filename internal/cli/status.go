package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// maxListedShards bounds the shard IDs in one line of text.
const maxListedShards = 8

// deploymentStatus combines the replies of all nodes.
type deploymentStatus struct {
	// IsHealthy means that Problems is empty.
	IsHealthy bool     `json:"healthy"`
	Problems  []string `json:"problems"`
	// Sites has the most current reply of each site that replied.
	Sites     []jsonMessage    `json:"sites"`
	Endpoints []endpointStatus `json:"endpoints"`

	sites []*plimsollv1.SiteStatus
}

type endpointStatus struct {
	Address     string    `json:"address"`
	Node        kv.NodeID `json:"node,omitempty"`
	Site        string    `json:"site,omitempty"`
	IsAvailable bool      `json:"available"`
	Error       string    `json:"error,omitempty"`
}

func newStatusCommand(a *app) *cobra.Command {
	var showShards, requireHealthy bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show both sites: nodes, shards, standby lag and what pins the cut",
		Long: `Show both sites: nodes, shards, standby lag and what pins the cut.

Every node is asked directly, so this answers within 2 seconds even without a
quorum. It fails only if no node replies, or with --check if there is a problem.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			clientConfig, err := a.loadClientConfig()
			if err != nil {
				return err
			}
			var nodes []config.Node
			if len(a.target.endpoints) == 0 {
				cfg, err := a.loadConfig()
				if err != nil {
					return err
				}
				nodes = cfg.Nodes
			}
			status := combineReplies(adminclient.FetchAllStatuses(command.Context(), clientConfig), nodes)
			if err := a.print(status, func(w io.Writer) { status.writeText(w, showShards) }); err != nil {
				return err
			}
			switch {
			case len(status.sites) == 0:
				return errors.New("no node replied")
			case requireHealthy && !status.IsHealthy:
				return fmt.Errorf("not healthy: %s", strings.Join(status.Problems, "; "))
			}
			return nil
		},
	}
	command.Flags().BoolVar(&showShards, "shards", false, "list every shard")
	command.Flags().BoolVar(&requireHealthy, "check", false, "exit with an error if any problem is reported")
	return command
}

// combineReplies takes nodes, which is empty or parallel to replies, to name those that did not reply.
func combineReplies(replies []adminclient.Reply, nodes []config.Node) deploymentStatus {
	status := deploymentStatus{Problems: []string{}, Sites: []jsonMessage{}}
	for index, reply := range replies {
		endpoint := endpointStatus{Address: reply.Endpoint}
		if reply.Err == nil {
			endpoint.Node, endpoint.Site = kv.NodeID(reply.Status.GetNodeId()), reply.Status.GetSite()
			endpoint.IsAvailable = reply.Status.GetAvailable()
			status.addSite(reply.Status)
		} else {
			endpoint.Error = reply.Err.Error()
			if len(nodes) > 0 {
				endpoint.Node, endpoint.Site = nodes[index].ID, nodes[index].Site
			}
		}
		status.Endpoints = append(status.Endpoints, endpoint)
	}
	slices.SortStableFunc(status.sites, func(a, b *plimsollv1.SiteStatus) int { return cmp.Compare(a.GetRole(), b.GetRole()) })
	for _, site := range status.sites {
		status.Sites = append(status.Sites, jsonMessage{site})
		for _, problem := range listSiteProblems(site) {
			status.Problems = append(status.Problems, fmt.Sprintf("site %s %s", site.GetSite(), problem))
		}
	}
	for _, endpoint := range status.Endpoints {
		if problem := status.describeEndpointProblem(endpoint); problem != "" {
			status.Problems = append(status.Problems, problem)
		}
	}
	status.IsHealthy = len(status.Problems) == 0
	return status
}

func (s *deploymentStatus) findSite(name string) int {
	return slices.IndexFunc(s.sites, func(site *plimsollv1.SiteStatus) bool { return site.GetSite() == name })
}

func (s *deploymentStatus) addSite(site *plimsollv1.SiteStatus) {
	if index := s.findSite(site.GetSite()); index < 0 {
		s.sites = append(s.sites, site)
	} else if adminclient.RankStatus(site) > adminclient.RankStatus(s.sites[index]) {
		s.sites[index] = site
	}
}

// describeEndpointProblem ignores a node that is in the configuration file but not a member of its site.
func (s *deploymentStatus) describeEndpointProblem(endpoint endpointStatus) string {
	var site *plimsollv1.SiteStatus
	if index := s.findSite(endpoint.Site); index >= 0 {
		site = s.sites[index]
	}
	switch {
	case adminclient.IsOutsideSite(site, endpoint.Node):
		return ""
	case endpoint.Error != "" && endpoint.Node == 0:
		return fmt.Sprintf("%s did not reply: %s", endpoint.Address, endpoint.Error)
	case endpoint.Error != "":
		return fmt.Sprintf("node %d of site %s did not reply: %s", endpoint.Node, endpoint.Site, endpoint.Error)
	case site.GetAvailable() && !endpoint.IsAvailable:
		return fmt.Sprintf("node %d of site %s does not serve requests", endpoint.Node, endpoint.Site)
	}
	return ""
}

func listSiteProblems(site *plimsollv1.SiteStatus) []string {
	var problems []string
	addProblem := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			problems = append(problems, fmt.Sprintf(format, arguments...))
		}
	}
	isFenced := site.GetRole() == plimsollv1.SiteRole_FENCED
	addProblem(isFenced, "is fenced and serves nothing")
	addProblem(!isFenced && !site.GetAvailable(), "is unavailable")
	addProblem(site.GetControlLeader() == 0, "has no control leader")
	var downNodes []uint32
	for _, node := range site.GetNodes() {
		if !node.GetAlive() {
			downNodes = append(downNodes, node.GetId())
		}
	}
	addProblem(len(downNodes) > 0, "has lost contact with node %s", formatIDs(downNodes))
	leaderless, degraded := adminclient.FindLeaderlessShards(site), adminclient.FindDegradedShards(site)
	addProblem(len(leaderless) > 0, "has no leader for %s", formatShardList(leaderless))
	addProblem(len(degraded) > 0, "has fewer than %d current replicas of %s", site.GetReplicaCount(), formatShardList(degraded))
	addProblem(len(site.GetLaggingControlNodes()) > 0, "has no current control replica on node %s", formatIDs(site.GetLaggingControlNodes()))
	if standby := site.GetStandby(); site.GetRole() == plimsollv1.SiteRole_PRIMARY {
		addProblem(standby.GetWritesRefused(), "refuses writes because of standby lag")
	}
	return problems
}
