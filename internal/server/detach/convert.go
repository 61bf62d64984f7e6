package detach

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/server/node"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// ErrOutdatedReport reports that a node has run between Inspect and Convert.
var ErrOutdatedReport = errors.New("the node has run since its disk was inspected")

// NewConfig returns the configuration of the deployment deploymentID, which has the planned nodes of site. The other
// nodes of that site can be added later with empty disks. Its TLS directory is still that of previous.
func (p *Plan) NewConfig(previous *config.Config, site, deploymentID string) *config.Config {
	next := *previous
	next.DeploymentID, next.Witness, next.Nodes = deploymentID, nil, nil
	next.AutoSuspendDelay, next.AutoFailoverDelay = config.Duration{}, config.Duration{}
	next.Sites = []config.Site{{Name: site, Role: config.Primary, ReplicaCount: 1}}
	if p.GetReadOnlyCause() == wire.ReadOnlyCause_READ_ONLY_NONE {
		next.Sites[0].ReplicaCount = min(max(int(p.ReplicaCount), 1), len(p.LogPositions))
	}
	for _, member := range previous.Nodes {
		if _, survives := p.LogPositions[member.ID]; member.Site == site {
			member.JoinsLater, member.CrossSitePeerAddress = !survives, ""
			next.Nodes = append(next.Nodes, member)
		}
	}
	return &next
}

// newSiteState returns the first state of deployment, in which each shard has only its planned replica.
func (p *Plan) newSiteState(deployment *config.Config) *wire.SiteState {
	state := control.NewInitialState(deployment, deployment.Sites[0].Name)
	state.ReplicaCount = 1
	for index, shard := range p.Shards {
		state.Shards[index] = &wire.Placement{Nodes: []uint32{cmp.Or(uint32(shard.Node), state.Shards[index].Nodes[0])}}
	}
	return failover.StartDetachedSite(state, failover.DetachedSite{
		Timeline: p.Timeline, Cut: p.Cut, Start: p.Start, ReplicaCount: p.ReplicaCount, ReadOnlyCause: p.GetReadOnlyCause(),
		PreviousTimelines: p.PreviousTimelines, AbandonedTimelines: p.AbandonedTimelines,
	})
}

// Convert changes the bases of disk into those of deployment, which is from NewConfig. It returns the
// only batch of the node's new log. After an error or an interruption, it needs a new copy of the engine.
func (p *Plan) Convert(disk Disk, deployment *config.Config) (wal.Batch, error) {
	var position uint64
	if disk.Log != nil {
		position = disk.Log.GetStats().Position
	}
	if position != p.LogPositions[disk.Node] {
		return wal.Batch{}, ErrOutdatedReport
	}
	state := p.newSiteState(deployment)
	for index, placement := range state.Shards {
		shard, err := kv.ShardID(index), error(nil)
		if p.Shards[index].Node != disk.Node {
			err = disk.Engine.DestroyBase(shard)
		}
		if err == nil && kv.NodeID(placement.Nodes[0]) == disk.Node {
			err = p.convertReplica(disk, shard, state.Mode)
		}
		if err == nil && p.Shards[index].Node == disk.Node && p.Shards[index].HasDamagedTables {
			err = dropUnreadableRows(disk.Engine, shard)
		}
		if err != nil {
			return wal.Batch{}, fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	pages, err := listUnusablePages(disk.Engine)
	for _, page := range pages {
		err = errors.Join(err, disk.Engine.DeleteSpoolPage(page))
	}
	return node.Bootstrap(disk.Node, state), errors.Join(err, p.spoolOutageLogs(disk.Engine))
}

func (p *Plan) convertReplica(disk Disk, shard kv.ShardID, mode *wire.Mode) (err error) {
	if p.Shards[shard].Node == 0 {
		// The shard starts empty.
		disk.Log = nil
	}
	r, err := openReplica(disk, shard, p.Shards[shard].IsLogCommitted)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.store.Close()) }()
	metadata, err := r.state.Detach(shardstate.Detachment{
		Cut: p.Cut, Start: p.Start, PreviousTimelines: p.PreviousTimelines, FilterLost: p.dropLiveEntries,
		Mode: mode, Position: multiraft.NewInitialPosition([]kv.NodeID{disk.Node}),
	})
	if err != nil {
		return err
	}
	return errors.Join(replaceMetadata(r.base, p.Start, metadata), deletePinsAndArchive(r.base))
}

// dropLiveEntries removes the entries that an abandoned timeline has merged for commits that the site has received again, up to the cut.
func (p *Plan) dropLiveEntries(lost *wire.LostBatch) *wire.LostBatch {
	if p.CutObstacle != "" {
		// Any shard may lack its part of such a commit.
		return lost
	}
	return reconcile.DropKeptEntries(lost, p.PreviousTimelines, p.Cut)
}

// replaceMetadata also discards the lists of changed keys, so a new replica copies all rows.
func replaceMetadata(base storage.Base, timestamp kv.Timestamp, metadata []storage.Meta) error {
	view, err := base.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	stored, err := view.ReadMeta()
	if err != nil {
		return err
	}
	for _, entry := range stored {
		if !slices.ContainsFunc(metadata, func(next storage.Meta) bool { return next.Key == entry.Key }) {
			metadata = append(metadata, storage.Meta{Key: entry.Key})
		}
	}
	batch, err := base.NewBatch(false)
	if err != nil {
		return err
	}
	return batch.Commit(timestamp, metadata)
}

func deletePinsAndArchive(base storage.Base) error {
	pins, err := base.OpenPins()
	for _, name := range slices.Sorted(maps.Keys(pins)) {
		pins[name].Close()
		err = errors.Join(err, base.Unpin(name))
	}
	segments, listError := base.ListSegments()
	for _, name := range segments {
		err = errors.Join(err, base.DeleteSegment(name))
	}
	return errors.Join(err, listError)
}
