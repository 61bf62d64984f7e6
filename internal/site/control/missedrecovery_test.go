package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestOnlyRecordedSurvivorTrustsItsDisk(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(stored, newer *wire.SiteState)
		expected bool
	}{
		"survivor":               {func(_, _ *wire.SiteState) {}, false},
		"given up":               {func(_, newer *wire.SiteState) { newer.AddGivenUpNodes([]uint32{4}) }, true},
		"no record":              {func(_, newer *wire.SiteState) { newer.GivenUpNodes = nil }, true},
		"removed":                {func(_, newer *wire.SiteState) { newer.Members = nil }, true},
		"missed forced failover": {func(_, newer *wire.SiteState) { newer.Timelines[1].IsRollback = false }, true},
		"disk of version 3":      {func(stored, _ *wire.SiteState) { stored.DeploymentVersion = uint32(version.V3) }, true},
	} {
		stored := &wire.SiteState{
			Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY}, Timelines: []*wire.Timeline{{Id: 1}}, Members: []*wire.Member{{Id: 4}}, DeploymentVersion: uint32(version.V4),
		}
		newer := stored.CloneSuccessor()
		newer.Timelines, newer.GivenUpNodes = append(newer.Timelines, &wire.Timeline{Id: 2, IsRollback: true}), []uint32{1, 2}
		test.modify(stored, newer)
		require.Equal(t, test.expected, hasMissedRecovery(4, stored, newer), name)
	}
}
