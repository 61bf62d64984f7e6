package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// findServingPrimary returns the one of sites, other than site, that serves as the current primary, or nil.
func findServingPrimary(site *pb.SiteStatus, sites []*pb.SiteStatus) *pb.SiteStatus {
	for _, other := range sites {
		if other != site && isPrimary(other) && IsServing(other) && !other.GetPrimaryLostHistory() && !isSuperseded(other, sites) {
			return other
		}
	}
	return nil
}

// removeTakeoverAdvice returns finding without the clauses that advise a promotion or the override.
// The finding's own site cannot know that primary is serving, which either would depose or duplicate.
func removeTakeoverAdvice(finding Finding, primary *pb.SiteStatus) Finding {
	removeClauses := func(text string) string {
		const separator = "; "
		return strings.Join(slices.DeleteFunc(strings.Split(text, separator), func(clause string) bool {
			return strings.Contains(clause, "plimsoll promote") || strings.Contains(clause, wire.OverrideCondition)
		}), separator)
	}
	finding.Message = cmp.Or(removeClauses(finding.Message), fmt.Sprintf("site %s does not know that site %s is the primary", finding.Site, primary.GetSite()))
	finding.NextStep = cmp.Or(removeClauses(finding.NextStep), fmt.Sprintf("keep site %s, which is serving as the primary, and repair the link to it", primary.GetSite()))
	return finding
}
