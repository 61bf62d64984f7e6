package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// deploymentStatus combines the replies of all nodes.
type deploymentStatus struct {
	// IsHealthy means that Problems is empty.
	IsHealthy bool `json:"healthy"`
	// Problems and Warnings are the messages of Findings.
	Problems []string         `json:"problems"`
	Warnings []string         `json:"warnings"`
	Findings []health.Finding `json:"findings"`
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
	var showShards, requireHealthy, isStrict bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show both sites: nodes, shards, standby lag and what pins the cut",
		Long: `Show both sites: nodes, shards, standby lag and what pins the cut.

Every node is asked directly, so this answers within 2 seconds even without a
quorum. It fails only if no node replies, or with --check if there is a problem.
--check asks again for up to a second if a change of leader could explain the
problems. Warnings fail only --check --strict. Each finding is listed with its
next step.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isStrict && !requireHealthy {
				return errors.New("--strict requires --check")
			}
			clientConfig, err := a.loadClientConfig()
			if err != nil {
				return err
			}
			var cfg *config.Config
			if len(a.target.endpoints) == 0 {
				if cfg, err = a.loadConfig(); err != nil {
					return err
				}
			}
			deadline := time.Now().Add(timing.ElectionFindingDelay)
			status := combineReplies(adminclient.FetchAllStatuses(command.Context(), clientConfig), cfg)
			for requireHealthy && health.MayBeElection(status.Findings) && time.Now().Before(deadline) {
				time.Sleep(timing.ElectionFindingPollInterval)
				status = combineReplies(adminclient.FetchAllStatuses(command.Context(), clientConfig), cfg)
			}
			if err := a.print(status, func(w io.Writer) { status.writeText(w, showShards) }); err != nil {
				return err
			}
			switch {
			case len(status.sites) == 0:
				return errors.New("no node replied")
			case requireHealthy && !status.IsHealthy:
				return fmt.Errorf("not healthy: %s", strings.Join(status.Problems, "; "))
			case isStrict && len(status.Warnings) > 0:
				return fmt.Errorf("there are warnings: %s", strings.Join(status.Warnings, "; "))
			}
			return nil
		},
	}
	command.Flags().BoolVar(&showShards, "shards", false, "list every shard")
	command.Flags().BoolVar(&requireHealthy, "check", false, "exit with an error if any problem is reported")
	command.Flags().BoolVar(&isStrict, "strict", false, "with --check, exit with an error on warnings too")
	return command
}

// combineReplies takes cfg, which may be nil. Its nodes are parallel to the first replies, and name those that did not reply.
func combineReplies(replies []adminclient.Reply, cfg *config.Config) deploymentStatus {
	status := deploymentStatus{Findings: []health.Finding{}, Sites: []jsonMessage{}}
	for index, reply := range replies {
		endpoint := endpointStatus{Address: reply.Endpoint}
		if reply.Err == nil {
			endpoint.Node, endpoint.Site = kv.NodeID(reply.Status.GetNodeId()), reply.Status.GetSite()
			endpoint.IsAvailable = reply.Status.GetAvailable()
			status.addSite(reply.Status)
		} else {
			endpoint.Error = reply.Err.Error()
			if cfg != nil && index < len(cfg.Nodes) {
				endpoint.Node, endpoint.Site = cfg.Nodes[index].ID, cfg.Nodes[index].Site
			}
		}
		status.Endpoints = append(status.Endpoints, endpoint)
	}
	slices.SortStableFunc(status.sites, func(a, b *plimsollv1.SiteStatus) int { return cmp.Compare(a.GetRole(), b.GetRole()) })
	for _, site := range status.sites {
		status.Sites = append(status.Sites, jsonMessage{site})
		if cfg != nil {
			status.Findings = append(status.Findings, health.CheckConfiguredWitness(site, cfg.Witness.GetAddress())...)
		}
	}
	status.Findings = append(status.Findings, health.CheckDeployment(status.sites)...)
	for _, endpoint := range status.Endpoints {
		status.checkEndpoint(endpoint)
	}
	health.SortBySeverity(status.Findings)
	status.Problems, status.Warnings = health.ListMessages(status.Findings, health.Problem), health.ListMessages(status.Findings, health.Warning)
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

// checkEndpoint ignores a node that is in the configuration file but not a member of its site.
func (s *deploymentStatus) checkEndpoint(endpoint endpointStatus) {
	var site *plimsollv1.SiteStatus
	if index := s.findSite(endpoint.Site); index >= 0 {
		site = s.sites[index]
	}
	switch {
	case adminclient.IsOutsideSite(site, endpoint.Node):
	case endpoint.Error != "":
		s.Findings = append(s.Findings, health.ReportSilentNode(endpoint.Site, site, endpoint.Node, endpoint.Address, endpoint.Error))
	case site.GetAvailable() && !endpoint.IsAvailable:
		s.Findings = append(s.Findings, health.ReportUnavailableNode(endpoint.Site, endpoint.Node, endpoint.Address))
	}
}
