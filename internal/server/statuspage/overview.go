package statuspage

import (
	"context"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
)

// overview is the JSON that the page draws. The page itself judges nothing.
type overview struct {
	// Sites starts with this node's site.
	Sites    []siteView       `json:"sites"`
	Findings []health.Finding `json:"findings"`
}

// siteView has only a name if the site did not answer.
type siteView struct {
	Name string `json:"name"`
	siteDocument
	IsServing    bool                `json:"serving"`
	Availability health.Availability `json:"availability"`
	// IsPartial means that the node that answered cannot tell a failure of the site from its own isolation.
	IsPartial bool `json:"partial"`
	// IsFromNonMember means that Status has nothing current about the site.
	IsFromNonMember  bool   `json:"from_non_member"`
	Pin              string `json:"pin"`
	LossWindow       string `json:"loss_window"`
	Unpromotable     string `json:"unpromotable"`
	Witness          string `json:"witness"`
	AutoFailover     string `json:"auto_failover"`
	LastAutoFailover string `json:"last_auto_failover"`
	// Lag is empty unless the site is a primary.
	Lag string `json:"lag"`
	// AwaitsLostCommits means that a rejoin may add pending entries.
	AwaitsLostCommits bool `json:"awaits_lost_commits"`
	// NodeStates is parallel to the nodes of Status.
	NodeStates [][]string `json:"node_states"`
}

// siteDocument describes one site to a node of the other, which may run another release.
type siteDocument struct {
	Status  *jsonStatus `json:"status"`
	Samples []sample    `json:"samples"`
}

// jsonStatus gives a status its protobuf JSON form.
type jsonStatus struct{ *pb.SiteStatus }

func (s *jsonStatus) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(s.SiteStatus)
}

func (s *jsonStatus) UnmarshalJSON(data []byte) error {
	s.SiteStatus = &pb.SiteStatus{}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, s.SiteStatus)
}

func (p *Page) describeOwnSite(ctx context.Context) (siteDocument, error) {
	status, err := p.config.GetStatus(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return siteDocument{Status: &jsonStatus{status}, Samples: p.history.samples}, err
}

func (p *Page) buildOverview(ctx context.Context) (overview, error) {
	own, err := p.describeOwnSite(ctx)
	if err != nil {
		return overview{}, err
	}
	start := time.Now()
	other, isFound := p.fetchOtherSite(ctx)
	// The browser dates the overview by its arrival, so own must not be as old as a fetch that has timed out.
	if time.Since(start) > ownSiteMaxAge {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ownSiteMaxAge)
		defer cancel()
		if own, err = p.describeOwnSite(ctx); err != nil {
			return overview{}, err
		}
	}
	result := overview{Sites: []siteView{newSiteView(own)}, Findings: []health.Finding{}}
	statuses := []*pb.SiteStatus{own.Status.SiteStatus}
	if len(p.config.OtherSiteNodes) > 0 {
		if isFound {
			result.Sites, statuses = append(result.Sites, newSiteView(other)), append(statuses, other.Status.SiteStatus)
		} else {
			result.Sites = append(result.Sites, siteView{Name: p.config.OtherSiteName})
			result.Findings = append(result.Findings, health.ReportSilentSite(p.config.OtherSiteName))
		}
	}
	for index, status := range statuses {
		result.Sites[index].Availability = health.DescribeAvailability(status, statuses)
	}
	result.Findings = append(result.Findings, health.CheckDeployment(statuses)...)
	return result, nil
}

func newSiteView(document siteDocument) siteView {
	status := document.Status.SiteStatus
	view := siteView{
		Name: status.Site, siteDocument: document, IsFromNonMember: health.IsFromNonMember(status), IsPartial: !health.KnowsSiteFigures(status),
		IsServing: health.IsServing(status), Pin: health.DescribePin(status.Standby), LossWindow: health.DescribeLossWindow(status),
		Witness: health.DescribeWitness(status), AutoFailover: health.DescribeAutoFailover(status),
		LastAutoFailover: health.DescribeLastAutoFailover(status), Unpromotable: health.DescribeUnpromotableTime(status),
		AwaitsLostCommits: health.AwaitsLostCommits(status),
	}
	if status.Role == pb.SiteRole_PRIMARY {
		view.Lag = health.DescribeLag(status)
	}
	for _, node := range status.Nodes {
		view.NodeStates = append(view.NodeStates, health.DescribeNode(status, node))
	}
	return view
}
