package shard

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// spoolReplacedVotes implements multiraft.TailSaver (H9).
func (r *replica) spoolReplacedVotes(kept, replaced [][]byte, done func()) {
	if !r.site.Allows(version.V3) || !r.hasPrimaryCommits() {
		done()
		return
	}
	switch batches, err := r.state.PackReplacedVotes(kept, replaced); {
	case err != nil:
		r.jobs.fail(fmt.Errorf("decode the unapplied entries: %w", err))
	case len(batches) == 0:
		done()
	default:
		r.shared.spool.getQueue(r.shard).tryAppend(r.site.self, &wire.DivergedExport{RequestId: r.env.Random(), Batches: batches}, done)
	}
}
