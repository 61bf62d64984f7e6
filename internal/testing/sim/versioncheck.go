package sim

import (
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkVersion asserts that no shard runs below version.Oldest, whatever its site has stored.
func (s *simulation) checkVersion(from *machine, message wire.Message) {
	batch, isBatch := message.(*wire.ChangeBatch)
	// An empty batch can be a follower's probe, which has no other fields.
	if !isBatch || batch.UpTo <= batch.After {
		return
	}
	if version.Deployment(batch.DeploymentVersion) < version.Oldest {
		s.fail("deployment version", "node %d ships shard %d at version %d", from.settings.ID, batch.Shard, batch.DeploymentVersion)
	}
	if batch.FencingToken == 0 || len(batch.History.GetIncarnations()) == 0 {
		s.fail("deployment version", "node %d ships shard %d without a proof of its history", from.settings.ID, batch.Shard)
	}
}
