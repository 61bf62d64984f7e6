package adminclient

import (
	"context"
	"slices"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
)

// IsSuperseded reports whether one of replies is from a descendant of the timeline of siteStatus.
func IsSuperseded(siteStatus *plimsollv1.SiteStatus, replies []Reply) bool {
	return slices.ContainsFunc(replies, func(reply Reply) bool { return reply.Status.HasForkedFrom(siteStatus) })
}

// AddMissingNodes returns config with the addresses of the members that its endpoints do not cover.
func AddMissingNodes(ctx context.Context, config client.Config) client.Config {
	replies := FetchAllStatuses(ctx, config)
	config.Endpoints = nil
	for _, reply := range replies {
		config.Endpoints = append(config.Endpoints, reply.Endpoint)
	}
	config.Endpoints = append(config.Endpoints, listMissingAddresses(ctx, config, replies, "")...)
	return config
}

// listOtherSiteAddresses returns the further addresses of a site that replies name, but are not from.
func listOtherSiteAddresses(ctx context.Context, config client.Config, replies []Reply) []string {
	if site := findUnansweredSite(replies); site != "" {
		return listMissingAddresses(ctx, config, replies, site)
	}
	return nil
}

func findUnansweredSite(replies []Reply) string {
	for _, reply := range replies {
		other := reply.Status.GetOtherSite()
		if other != "" && !slices.ContainsFunc(replies, func(reply Reply) bool { return reply.Status.GetSite() == other }) {
			return other
		}
	}
	return ""
}

// listMissingAddresses returns the addresses of the members of site, or of any site if that is empty, that are
// neither endpoints nor among replies. It asks the most current node, and returns nothing if that has failed since.
func listMissingAddresses(ctx context.Context, config client.Config, replies []Reply, site string) (addresses []string) {
	best, isFound := selectBestReply(replies, func(*plimsollv1.SiteStatus) bool { return true })
	if !isFound {
		return nil
	}
	connection, err := Dial(config, best.Endpoint)
	if err != nil {
		return nil
	}
	defer connection.Close()
	ctx, cancel := connection.startStatusTimeout(ctx)
	defer cancel()
	topology, _ := plimsollv1.NewKeyValueClient(connection.ClientConn).GetTopology(ctx, &plimsollv1.GetTopologyRequest{})
	for _, member := range topology.GetNodes() {
		hasReplied := slices.ContainsFunc(replies, func(reply Reply) bool { return reply.Status.GetNodeId() == member.Id })
		if (site == "" || site == member.Site) && !hasReplied && member.ClientAddress != "" && !slices.Contains(config.Endpoints, member.ClientAddress) {
			addresses = append(addresses, member.ClientAddress)
		}
	}
	return addresses
}

// selectBestReply returns the first of the matching replies with the best RankStatus.
func selectBestReply(replies []Reply, matches func(*plimsollv1.SiteStatus) bool) (best Reply, isFound bool) {
	for _, reply := range replies {
		if reply.Err == nil && matches(reply.Status) && (!isFound || RankStatus(reply.Status) > RankStatus(best.Status)) {
			best, isFound = reply, true
		}
	}
	return best, isFound
}
