package cli

import (
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

func TestStatusDoesNotShowUnreportedShardAsEmpty(t *testing.T) {
	var output strings.Builder
	writeShards(&output, &plimsollv1.SiteStatus{Shards: []*plimsollv1.ShardStatus{{Shard: 3}}})
	if text := output.String(); strings.Contains(text, "0.0") || !strings.Contains(text, "unknown") {
		t.Errorf("the table is %q, expected an unknown timestamp", text)
	}
}

func TestStatusShowsVersionsWhileFirstReleaseLeads(t *testing.T) {
	leader := &plimsollv1.SiteStatus{Site: "east", NodeId: 2, ControlLeader: 2, Available: true, Nodes: []*plimsollv1.NodeStatus{{Id: 1}, {Id: 2}}}
	upgraded := &plimsollv1.SiteStatus{
		Site: "east", NodeId: 1, ControlLeader: 2, Available: true, DeploymentVersion: 1,
		Nodes: []*plimsollv1.NodeStatus{{Id: 1, BinaryVersion: 2, Build: "new"}, {Id: 2, BinaryVersion: 1}},
	}
	status := combineReplies([]adminclient.Reply{{Status: upgraded}, {Status: leader}}, nil)
	if site := status.sites[0]; site.NodeId != 2 || site.Nodes[0].Build != "new" {
		t.Errorf("the site's status is {%v}, expected that of node 2 with the build of node 1", site)
	}
	if expected := "a newer binary on node 1 than on node 2"; !strings.Contains(strings.Join(status.Warnings, "\n"), expected) {
		t.Errorf("the warnings are %q, expected %q", status.Warnings, expected)
	}
}
