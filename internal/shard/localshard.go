package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// localShard is the log, the rows and the replicated state of one shard on this node.
// A replica and its parts share it. It refers to none of them.
type localShard struct {
	env     actor.Env
	site    *siteView
	scratch *wire.Scratch

	shard kv.ShardID
	raft  *multiraft.Replica
	store *storage.Store
	state *shardstate.State

	// catalog is the applied catalog row while the replica leads a primary and serves requests.
	catalog *catalog.Catalog
	// rates is reset by each new leader.
	rates rateMeter

	jobs      jobTracker
	flushTask flushTask
	isClosed  bool
	// damagedExportCount exports have ended at a damaged segment of this base.
	damagedExportCount int
	// votes is reset by each new leader.
	votes           voteCheck
	archivedDigests archivedDigests
}

// isOnTimeline reports whether the replica's data belongs to timeline.
func (s *localShard) isOnTimeline(timeline uint64) bool {
	return s.state.Mode().Timeline == timeline && !s.state.IsStale()
}

// getProgress returns the site's watermarks. They are all zero unless they belong
// to the timeline that this replica has applied: compared with the timestamps of
// another timeline they would mean nothing.
func (s *localShard) getProgress() *wire.SiteProgress {
	timeline := s.state.Mode().Timeline
	if timeline != s.site.GetMode().GetTimeline() {
		if former := s.getFormerProgress(); former != nil {
			return former
		}
	}
	if progress := s.site.progress; progress.Timeline == timeline {
		return progress
	}
	return nil
}
