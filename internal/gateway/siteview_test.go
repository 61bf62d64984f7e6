package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestSiteViewChecksCalls(t *testing.T) {
	const served = pb.Error_Code(0)
	get, commit, resolve := new(getOperation), new(commitOperation), new(resolveOperation)
	for name, test := range map[string]struct {
		view      siteView
		operation operation
		readPoint *pb.ReadPoint
		expected  pb.Error_Code
	}{
		"read":                            {siteView{}, get, nil, served},
		"standby read":                    {siteView{}, get, &pb.ReadPoint{Standby: true}, pb.Error_WRONG_SITE},
		"unknown timeline":                {siteView{}, get, &pb.ReadPoint{Timeline: 9}, pb.Error_WRONG_SITE},
		"minimum timestamp at the fork":   {siteView{}, get, &pb.ReadPoint{Timeline: 1, MinTimestamp: 100}, served},
		"minimum timestamp past the fork": {siteView{}, get, &pb.ReadPoint{Timeline: 1, MinTimestamp: 101}, pb.Error_SNAPSHOT_EXPIRED},
		"commit on an earlier timeline":   {siteView{}, commit, &pb.ReadPoint{Timeline: 1}, pb.Error_SNAPSHOT_EXPIRED},
		"unchecked restore":               {siteView{hasUncheckedRestore: true}, get, nil, pb.Error_UNAVAILABLE},
		"withdrawn":                       {siteView{isWithdrawn: true}, resolve, nil, pb.Error_UNAVAILABLE},
		"read while cut off":              {siteView{isCutOff: true}, get, nil, pb.Error_UNAVAILABLE},
		"resolution while cut off":        {siteView{isCutOff: true, deadNodes: []uint32{2}}, resolve, &pb.ReadPoint{Timeline: 2}, served},
		"resolution in a minority":        {siteView{isCutOff: true, deadNodes: []uint32{2, 3}}, resolve, nil, pb.Error_UNAVAILABLE},
	} {
		test.view.isMember, test.view.site = true, &wire.SiteState{
			Mode:      &wire.Mode{Role: wire.Role_ROLE_PRIMARY, Timeline: 2},
			Timelines: []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: 100}},
			Control:   &wire.Placement{Nodes: []uint32{1, 2, 3}},
		}
		if err := test.view.checkSite(&Call{operation: test.operation, readPoint: test.readPoint}); err.GetCode() != test.expected {
			t.Errorf("%s: checkSite returned {%v}, expected the code %v", name, err, test.expected)
		}
	}
}
