// Package health derives the problems and warnings of a deployment from its sites' statuses.
//
// It is the only code that judges a status. `plimsoll status`, the status page, the nodes' logs
// and the metric plimsoll_finding all present its list, so a new rule appears in all of them.
package health

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

// Severity decides whether a finding fails `status --check`.
type Severity string

const (
	// Problem means that requests fail, or that data has fewer valid copies than configured.
	Problem Severity = "problem"
	// Warning means that an operator should act, although the deployment works. It fails only `status --check --strict`.
	Warning Severity = "warning"
)

// Kind identifies a rule. Alerts and scripts depend on its name.
type Kind struct {
	Name     string   `json:"kind"`
	Severity Severity `json:"severity"`
}

// Finding is one problem or warning.
type Finding struct {
	Kind
	// Site is empty if the finding concerns both sites.
	Site    string `json:"site,omitempty"`
	Message string `json:"message"`
	// NextStep is an instruction that contains the command to run.
	NextStep string `json:"next_step"`
}

// CheckSite returns the findings that one site's status shows, problems first.
func CheckSite(site *pb.SiteStatus) []Finding {
	var findings []Finding
	rules, qualifier := siteRules, ""
	if adminclient.IsFromNonMember(site) {
		rules = []siteRule{membershipRule}
	} else if isPartialView(site) {
		qualifier = fmt.Sprintf("as seen by node %d, ", site.GetNodeId())
	}
	isWaiting := isWaitingNode(site, site.GetNodeId())
	for _, rule := range rules {
		// A node that waits for its observers knows no leaders and no replicas.
		if isWaiting && slices.Contains(electionKinds, rule.kind.Name) {
			continue
		}
		if predicate, nextStep := rule.check(site); predicate != "" {
			findings = append(findings, Finding{rule.kind, site.GetSite(), fmt.Sprintf("%ssite %s %s", qualifier, site.GetSite(), predicate), nextStep})
		}
	}
	return SortBySeverity(findings)
}

// CheckDeployment returns the findings of each site and those that only a comparison shows,
// problems first. sites has at most one status per site.
func CheckDeployment(sites []*pb.SiteStatus) []Finding {
	var findings []Finding
	for _, rule := range deploymentRules {
		if message, nextStep := rule.check(sites); message != "" {
			findings = append(findings, Finding{Kind: rule.kind, Message: message, NextStep: nextStep})
		}
	}
	// A site without a control leader causes findings in the other one, and causes come first.
	leaderlessFirst := slices.SortedStableFunc(slices.Values(sites), func(a, b *pb.SiteStatus) int {
		return cmp.Compare(min(a.GetControlLeader(), 1), min(b.GetControlLeader(), 1))
	})
	for _, site := range leaderlessFirst {
		for _, finding := range CheckSite(site) {
			if finding.Name == "link_silent" {
				finding = explainSilentLink(finding, site, sites)
			}
			if finding.Name == "no_control_leader" && site.GetRole() != pb.SiteRole_STANDBY && isSuperseded(site, sites) {
				finding.NextStep = formerPrimaryMajorityStep
			} else if isReplacedPrimary(site, sites) {
				// Whatever lets the site accept more writes adds to the lost commits.
				finding.NextStep = chooseTwoPrimariesStep(sites)
			}
			if primary := findServingPrimary(site, sites); primary != nil {
				finding = removeTakeoverAdvice(finding, primary)
			}
			findings = append(findings, finding)
		}
	}
	return SortBySeverity(findings)
}

// electionKinds are the problems that a healthy site has for a moment while a leadership moves.
var electionKinds = []string{"no_control_leader", "leaderless_shards", "unavailable", "unavailable_node", "under_replicated_shards", "lagging_control_replicas"}

// MayBeElection reports whether findings has problems, and a change of leader could explain all of them.
func MayBeElection(findings []Finding) bool {
	isProblem := func(finding Finding) bool { return finding.Severity == Problem }
	hasOtherCause := func(finding Finding) bool { return isProblem(finding) && !slices.Contains(electionKinds, finding.Name) }
	return slices.ContainsFunc(findings, isProblem) && !slices.ContainsFunc(findings, hasOtherCause)
}

// SortBySeverity moves the problems before the warnings, in place, and returns findings.
func SortBySeverity(findings []Finding) []Finding {
	slices.SortStableFunc(findings, func(a, b Finding) int { return cmp.Compare(a.Severity, b.Severity) })
	return findings
}

// ListMessages returns the messages of the findings with the given severity. The result is never nil.
func ListMessages(findings []Finding, severity Severity) []string {
	messages := []string{}
	for _, finding := range findings {
		if finding.Severity == severity {
			messages = append(messages, finding.Message)
		}
	}
	return messages
}

// ListSiteKinds returns every kind that CheckSite can report.
func ListSiteKinds() []Kind {
	kinds := make([]Kind, len(siteRules))
	for index, rule := range siteRules {
		kinds[index] = rule.kind
	}
	return kinds
}
