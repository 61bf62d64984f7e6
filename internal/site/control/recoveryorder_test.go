package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func TestSurvivorThatMayHaveMissedAttachmentRefusesRecovery(t *testing.T) {
	s := newSite(t, config.Primary, 3, removeOtherSite)
	s.initial = s.initial.CloneVT()
	s.initial.Members = append(s.initial.Members, &wire.Member{Id: 100, Site: "remote"})
	s.nodes[1].isPaused, s.nodes[2].isPaused = true, true
	s.restart(s.nodes[0])
	s.advance(2 * timing.ControlWarmUpTime)
	_, err := s.nodes[0].agent.ReformGroups(&pb.ReformGroupsRequest{LostNodes: []uint32{2, 3}, AllowUnreportedLoss: true})
	require.ErrorContains(t, err, "may have missed its attachment")
}
