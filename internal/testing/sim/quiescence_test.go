package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func checkQuiescentSites(t *testing.T, script func(*simulation, *process)) {
	t.Parallel()
	require.NoError(t, checkSeeds(func(seed uint64) error {
		return checkScriptAlone(Options{Seed: seed, standbyShapes: []siteShape{{3, 3}}, initialBinaryVersion: version.V6}, script)
	}))
}

func (s *simulation) waitForQuiescence(p *process) {
	p.sleep(timing.QuiescenceTimeout + 2*timing.WriteActivityTimeout)
	s.waitForMessage(p, "a batch of a quiescent site", func(message wire.Message) bool {
		batch, _ := message.(*wire.ChangeBatch)
		return batch.GetIsQuiescent()
	})
}

// measureVisibilityDelay returns the time from the acknowledgment of a put until the standby's visible cut has passed it.
func (s *simulation) measureVisibilityDelay(p *process) time.Duration {
	batchEnd := uint64(kv.MaxTimestamp)
	defer s.dropMessages(func(_, _ *machine, message wire.Message) bool {
		if batch, _ := message.(*wire.ChangeBatch); len(batch.GetCommits()) > 0 {
			batchEnd = min(batchEnd, batch.UpTo)
		}
		return false
	})()
	s.requirePut(p, s.listMembers(east)[0], formatKey(flagPrefix, 0))
	start := s.now
	s.waitForMessage(p, "the visible cut", func(message wire.Message) bool {
		heartbeat, _ := message.(*wire.CrossSiteHeartbeat)
		return heartbeat.GetProgress().GetVisibleCut() >= batchEnd
	})
	return s.now - start
}

func TestFirstCommitEndsTheQuiescenceOfBothSites(t *testing.T) {
	checkQuiescentSites(t, func(s *simulation, p *process) {
		usualDelay := s.measureVisibilityDelay(p)
		// The batch that waitForQuiescence sees starts an interval, so the next close record would be late by most of one.
		s.waitForQuiescence(p)
		if delay := s.measureVisibilityDelay(p); delay > usualDelay+timing.IdleCloseInterval {
			s.fail("standby lag", "the first commit of a quiescent site was visible after %v, and an earlier one after %v", delay, usualDelay)
		}
	})
}

func TestQuiescentSitesSwitchOver(t *testing.T) {
	checkQuiescentSites(t, func(s *simulation, p *process) {
		s.waitForQuiescence(p)
		s.requireProcedure(p, s.listMembers(east)[0], pb.ProcedureKind_SWITCHOVER)
		s.requirePut(p, s.listMembers(west)[0], formatKey(flagPrefix, 0))
	})
}
