package sim

import (
	"errors"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Until the standby has the reconciliation rows, its lost batches are the only copy that would outlast the new primary (P8).
func TestLostBatchesAreKeptUntilTheStandbyHasTheirRows(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		healLink := s.dropMessages(isBetweenSites)
		p.sleep(500 * time.Millisecond)
		s.promoteWithoutLink(p)
		healLink()
		hasMerged := false
		defer s.dropMessages(func(from, _ *machine, message wire.Message) bool {
			fetch, _ := message.(*wire.FetchLost)
			if hasMerged = hasMerged || fetch.GetBarrier() != 0; fetch.GetDiscardUpTo() != 0 {
				s.fail("P8 discard", "node %d discards the lost batches of shard %d, and the standby lacks their rows", from.settings.ID, fetch.Shard)
			}
			return from.settings.Site == west && isMessageOfType[*wire.ChangeBatch](message)
		})()
		p.sleep(time.Second)
		s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN})
		s.waitUntil(p, "progress of the export", func() error {
			if !hasMerged {
				return errors.New("no lost batch has been merged")
			}
			return nil
		})
		p.sleep(time.Second)
	})
}
