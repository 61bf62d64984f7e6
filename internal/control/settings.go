package control

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/failover"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/version"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

func newNodeSettings(config Config) *wire.NodeSettings {
	return &wire.NodeSettings{Node: uint32(config.Self), BinaryVersion: uint32(cmp.Or(config.BinaryVersion, version.Latest))}
}

// newFirstReleaseSettings describes a node that announces no settings.
func newFirstReleaseSettings(node uint32) *wire.NodeSettings {
	return &wire.NodeSettings{Node: node, BinaryVersion: uint32(version.V1)}
}

// extractSettings returns the settings of the other site's live nodes. details must list the members.
func extractSettings(details *wire.BeaconDetails) []*wire.NodeSettings {
	settings := details.Settings
	if len(settings) == 0 {
		for _, member := range details.Members {
			settings = append(settings, newFirstReleaseSettings(member.Id))
		}
	}
	return settings
}

// listLocalSettings returns the settings of the site's live nodes, this node's first.
func (a *Agent) listLocalSettings() []*wire.NodeSettings {
	settings := []*wire.NodeSettings{a.settings}
	for _, p := range a.detector.peers {
		switch {
		case p.last == nil || a.detector.isDead(p.node):
		case p.last.Settings == nil:
			settings = append(settings, newFirstReleaseSettings(uint32(p.node)))
		default:
			settings = append(settings, p.last.Settings)
		}
	}
	return settings
}

// listSettings returns the settings of the live nodes of both sites.
func (a *Agent) listSettings() []*wire.NodeSettings {
	settings := a.listLocalSettings()
	if a.link.getSilence(a.env.Now()) < failover.LinkTimeout {
		settings = append(settings, a.link.settings...)
	}
	return settings
}

func (a *Agent) surveyBinaries() failover.Binaries {
	binaries := failover.Binaries{Lowest: version.Deployment(a.settings.BinaryVersion), OldestNode: a.config.Self}
	if binaries.Highest = binaries.Lowest; a.state.Allows(version.Latest) {
		return binaries
	}
	all := a.listSettings()
	for _, settings := range all {
		supported := version.Deployment(settings.BinaryVersion)
		if supported < binaries.Lowest {
			binaries.Lowest, binaries.OldestNode = supported, kv.NodeID(settings.Node)
		}
		binaries.Highest = max(binaries.Highest, supported)
	}
	for _, member := range a.state.Members {
		if !slices.ContainsFunc(all, func(settings *wire.NodeSettings) bool { return settings.Node == member.Id }) {
			binaries.SilentNodes = append(binaries.SilentNodes, kv.NodeID(member.Id))
		}
	}
	return binaries
}
