package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
)

// SiteSelector chooses a site. Zero fields match every site.
type SiteSelector struct {
	Name string
	// Role is the site's current role.
	Role plimsollv1.SiteRole
}

func (s SiteSelector) matches(siteStatus *plimsollv1.SiteStatus) bool {
	return (s.Name == "" || s.Name == siteStatus.GetSite()) && (s.Role == 0 || s.Role == siteStatus.GetRole())
}

func (s SiteSelector) String() string {
	text := "site"
	if s.Name != "" {
		text += fmt.Sprintf(" %q", s.Name)
	}
	if s.Role != 0 {
		text += " with role " + FormatRole(s.Role)
	}
	return text
}

// ConnectToSite connects to a node of the selected site. It takes the first available node that replies; if there is
// none, it takes the node with the best RankStatus. Unless the selector names a site or the standby, it also waits for the other
// site, and takes no site that the other has replaced. It returns the connection that carried the reply,
// because another would cost three round trips with TLS.
func ConnectToSite(ctx context.Context, config client.Config, selector SiteSelector) (*Connection, error) {
	startTime := time.Now()
	search := &siteSearch{config: config, selector: selector, unused: make(map[string]*Connection)}
	defer func() {
		for _, connection := range search.unused {
			_ = connection.Close()
		}
	}()
	err := search.askEndpoints(ctx, config.Endpoints)
	if err == nil && !search.isDecided() {
		addresses := listOtherSiteAddresses(ctx, config, search.replies)
		ctx, cancel := boundSecondRound(ctx, startTime)
		defer cancel()
		err = search.askEndpoints(ctx, addresses)
	}
	if err != nil {
		return nil, err
	}
	best, isFound := selectBestReply(search.replies, search.accepts)
	if !isFound {
		return nil, search.describeRejections()
	}
	connection := search.unused[best.Endpoint]
	delete(search.unused, best.Endpoint)
	connection.Status = best.Status
	return connection, nil
}

// siteSearch is one call of ConnectToSite.
type siteSearch struct {
	config   client.Config
	selector SiteSelector
	// unused has a connection for each endpoint that was asked.
	unused  map[string]*Connection
	replies []Reply
}

// askEndpoints collects the replies of endpoints until they decide the search.
func (s *siteSearch) askEndpoints(ctx context.Context, endpoints []string) error {
	ctx, recordReply, cancel := boundAfterFirstReply(ctx)
	defer cancel()
	replies, pendingCount := make(chan Reply, len(endpoints)), 0
	for _, endpoint := range endpoints {
		if s.unused[endpoint] != nil {
			continue
		}
		connection, err := Dial(s.config, endpoint)
		if err != nil {
			return err
		}
		s.unused[endpoint], pendingCount = connection, pendingCount+1
		go func() { replies <- connection.fetchStatus(ctx, endpoint) }()
	}
	for ; pendingCount > 0 && !s.isDecided(); pendingCount-- {
		reply := <-replies
		if s.replies = append(s.replies, reply); reply.Err == nil {
			recordReply()
		}
	}
	return nil
}

func (s *siteSearch) accepts(siteStatus *plimsollv1.SiteStatus) bool {
	return s.selector.matches(siteStatus) && (s.selector.Name != "" || !IsSuperseded(siteStatus, s.replies))
}

// isDecided ignores a node of the other site that knows no control leader, because it may have missed a promotion.
// A node with a slow disk decides nothing, because a command waits for its audit record there.
func (s *siteSearch) isDecided() bool {
	best, _ := selectBestReply(s.replies, s.accepts)
	mayBeReplaced := s.selector.Name == "" && s.selector.Role != plimsollv1.SiteRole_STANDBY
	hasSlowDisk := slices.ContainsFunc(best.Status.GetNodes(), func(node *plimsollv1.NodeStatus) bool { return node.Id == best.Status.NodeId && node.SlowDisk })
	return best.Status.GetAvailable() && !hasSlowDisk && (!mayBeReplaced || best.Status.OtherSite == "" || slices.ContainsFunc(s.replies, func(reply Reply) bool {
		return reply.Status.GetSite() == best.Status.OtherSite && reply.Status.ControlLeader != 0
	}))
}

func (s *siteSearch) describeRejections() error {
	var rejections []error
	for _, reply := range s.replies {
		err := reply.Err
		switch {
		case err != nil:
		case s.selector.matches(reply.Status):
			err = fmt.Errorf("is in site %q, which a later timeline has replaced", reply.Status.Site)
		default:
			err = fmt.Errorf("is in site %q with role %s", reply.Status.Site, FormatRole(reply.Status.Role))
		}
		rejections = append(rejections, fmt.Errorf("  %s: %w", reply.Endpoint, err))
	}
	return fmt.Errorf("no node of a %v replied:\n%w", s.selector, errors.Join(rejections...))
}
