package failover

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Nodes aggregates what the live nodes of both sites say about their binaries and configuration files.
type Nodes struct {
	// LowestVersion and HighestVersion are deployment versions that the binaries support. Oldest has LowestVersion.
	LowestVersion, HighestVersion   version.Deployment
	Oldest                          kv.NodeID
	LowestLagLimit, HighestLagLimit time.Duration
	// AutoSuspendDelay is the longest auto_suspend_delay, or zero unless all have one.
	AutoSuspendDelay time.Duration
	Live             []*wire.NodeSettings
	// RestoredProcessIDs are the processes of this site whose restored disks nothing has checked.
	RestoredProcessIDs []uint64
	// LowOnDiskSpace are the nodes of this site whose free space is below min_free_disk. Only Start gets them.
	LowOnDiskSpace []kv.NodeID
	// Silent are the other members, in the order of wire.SiteState.Members.
	Silent []kv.NodeID
	// HaveCurrentState means that every node of this site has the current wire.SiteState.
	HaveCurrentState bool
	// MayHaveMissedAttachment means that the state has no other site, but the configuration file has one, or one sends to this site.
	MayHaveMissedAttachment bool
}
