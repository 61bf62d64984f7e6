package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Each new timeline raises the state version as far as a recovery does.
func TestOnlyRecordedRecoveryMarksDisk(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*wire.SiteState)
		expected bool
	}{
		"switchovers":           {func(*wire.SiteState) {}, false},
		"failover":              {func(next *wire.SiteState) { next.Timelines[1].Lossless = false }, false},
		"re-formed shard":       {func(next *wire.SiteState) { next.SetFormation(&wire.Formation{Term: 9}) }, true},
		"recovered shard":       {func(next *wire.SiteState) { next.Fence = &wire.Fence{HasRecoveredShards: true} }, true},
		"lost history":          {func(next *wire.SiteState) { next.Fence = &wire.Fence{Cause: wire.Fence_LOST_HISTORY} }, true},
		"rejoin without disks":  {func(next *wire.SiteState) { next.LostNodes = []uint32{4} }, true},
		"rollback":              {func(next *wire.SiteState) { next.Timelines[1].IsRollback = true }, true},
		"site from empty disks": {func(next *wire.SiteState) { next.InstanceId++ }, true},
		"re-formed control group": {func(next *wire.SiteState) {
			machine := &wire.ControlSnapshot{State: next}
			applyRecord(machine, &wire.ControlRecord{RecoversQuorum: true, State: next, MinStateVersion: next.Version + 1})
			next.LastRecoveryVersion = machine.State.LastRecoveryVersion
		}, true},
	} {
		stored := &wire.SiteState{
			Version: 5, Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY, Timeline: 1}, Timelines: []*wire.Timeline{{Id: 1}}, DeploymentVersion: uint32(version.V5),
		}
		newer := stored.CloneSuccessor()
		newer.Version, newer.Mode.Timeline, newer.Timelines = 1<<49, 2, append(newer.Timelines, &wire.Timeline{Id: 2, Lossless: true})
		test.modify(newer)
		maybeRecordRecovery(stored, newer)
		require.Equal(t, test.expected, hasMissedRecovery(4, stored, newer), name)
	}
}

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
