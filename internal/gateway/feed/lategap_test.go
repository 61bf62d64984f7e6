package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestOtherSiteGetsAWholeTimeoutAfterALateExpiry(t *testing.T) {
	site := &wire.SiteState{
		Site: "west", Mode: &wire.Mode{Role: wire.Role_ROLE_STANDBY}, Shards: []*wire.Placement{{Nodes: []uint32{2}}},
		Members: []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}},
	}
	f := &fetcher{view: &siteView{env: &actortest.Env{}, site: site, liveness: &wire.Liveness{}}}
	tickUntilTimeout := func() {
		for range timing.FeedSourceTimeout/timing.TickInterval - 1 {
			f.selector.tick()
		}
		require.Nil(t, f.checkSources())
		f.selector.tick()
	}
	f.sendRequest(&wire.FetchChanges{})
	tickUntilTimeout()
	f.receiveReply(2, &wire.Changes{Status: wire.Changes_EXPIRED, UpTo: 9})
	tickUntilTimeout()
	require.Equal(t, pb.Error_HISTORY_EXPIRED, f.checkSources().GetCode())
}
