package health

import (
	"strings"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestAdviceForStandbyWithoutVoteEndsWithResume(t *testing.T) {
	site := newHealthySite("east", pb.SiteRole_PRIMARY)
	site.Standby.LacksVote = true
	findings := CheckSite(site)
	if len(findings) != 1 || !strings.HasSuffix(findings[0].NextStep, "--allow-unreported-loss`, and then `plimsoll standby resume`") {
		t.Errorf("findings are %q, expected one that advises the override and then the resumption", findings)
	}
}
