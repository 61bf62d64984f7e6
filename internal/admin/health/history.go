package health

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func checkHistory(site *pb.SiteStatus) (predicate, nextStep string) {
	predicate = "has a different history from site " + site.GetOtherSite()
	if len(site.GetDivergedShards()) > 0 {
		predicate += " in " + FormatShardList(site.GetDivergedShards())
	}
	switch {
	case site.GetPrimaryLostHistory():
		return predicate + ": the primary has lost commits that the standby holds",
			"keep the standby's history with `plimsoll promote --force` and `plimsoll rejoin`, or stop the primary and keep its history with `plimsoll site detach`"
	case len(site.GetDivergedShards()) == 0:
		return "", ""
	default:
		return predicate, "wait for the standby to export its own commits and roll back, then run `plimsoll reconcile list`"
	}
}
