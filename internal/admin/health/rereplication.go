package health

import pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"

func checkRereplication(site *pb.SiteStatus) (predicate, nextStep string) {
	if site.RereplicationObstacle == "" {
		return "", ""
	}
	return "cannot move replicas automatically: " + site.RereplicationObstacle, "start the stopped nodes, or add capacity with `plimsoll node add ID`"
}
