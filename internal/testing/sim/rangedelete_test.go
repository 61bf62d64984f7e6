package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestRangeDeletesUnderFaults(t *testing.T) {
	runSeeds(t, Options{watchesFeed: true, hasRangeDeletes: true}, (*simulation).injectFaults, 15, rangeDeleteCountName, checkedFeedCountName)
}

func TestLostRangeDeletes(t *testing.T) {
	options := Options{standbyShapes: []siteShape{{1, 1}, {3, 3}}, appliesEntries: true, hasRangeDeletes: true}
	runSeeds(t, options, (*simulation).loseCommitsInFailover, 8, lostRangeDeleteCountName, "applied entry", "skipped entry")
}

func TestApplyOfLostRangeDeleteKeepsLaterWrites(t *testing.T) {
	put := func(suffix string) *pb.Mutation { return newPut([]byte(rangePrefix+suffix), nil) }
	deletePrefix := func(suffix string) *pb.Mutation {
		keys := kv.PrefixRange([]byte(rangePrefix + suffix))
		return &pb.Mutation{Kind: pb.Mutation_DELETE_RANGE, Range: &pb.KeyRange{Start: keys.Start, End: keys.End}}
	}
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		commitEach := func(site string, mutations ...*pb.Mutation) {
			c := &client{sim: s, process: p, primarySite: site, knowsMembers: true}
			for _, mutation := range mutations {
				// The client sometimes reuses an ID, which the shards refuse.
				for attemptCount := 1; !c.commit(&pb.CommitRequest{Mutations: []*pb.Mutation{mutation}}); attemptCount++ {
					if attemptCount == 5 {
						s.fail("progress", "site %s did not commit {%v}", site, mutation)
					}
				}
			}
		}
		s.faults.clientsPausedUntil, s.faults.hasChangedRoles = math.MaxInt64, true
		p.sleep(3 * time.Second)
		commitEach(east, deletePrefix(""), put("{0}deleted"), put("{1}rewritten"), put("{2}updated"))
		p.sleep(2 * time.Second)
		healLink := s.dropMessages(isBetweenSites)
		commitEach(east, deletePrefix("{0}"), deletePrefix("{1}"), put("{2}updated"), put("{2}lost"))
		promotion := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true}
		s.repeatProcedure(p, west, promotion, func(state *wire.SiteState) bool { return len(state.Timelines) > 1 })
		healLink()
		s.healFaults()
		s.waitForRoles(p)
		p.sleep(15 * time.Second)
		commitEach(west, put("{0}new"), put("{1}rewritten"), deletePrefix("{2}"))

		request := &pb.SettleLostTransactionsRequest{State: pb.LostTransaction_APPLIED}
		for _, entry := range s.decodeEntries(s.readFinalState(p)) {
			request.Ids = append(request.Ids, entry.Id)
		}
		requireKeysAfterApply := func(onlyUnaffected bool, expected ...string) {
			request.OnlyUnaffected, request.IncludeInserts = onlyUnaffected, true
			response, err := s.listMembers(west)[0].instance.openReconciliationLog().Settle(newProcessContext(t.Context(), p), request)
			c := &client{sim: s, process: p, primarySite: west, knowsMembers: true}
			rows, _ := c.scanRange(nil, kv.PrefixRange([]byte(rangePrefix)), 0)
			if !slices.EqualFunc(rows, expected, func(row *pb.Row, suffix string) bool { return string(row.Key) == rangePrefix+suffix }) {
				s.fail("P8 apply", "after {%v} with error %v, the rows are %v, expected %q", response, err, rows, expected)
			}
		}
		requireKeysAfterApply(true, "{0}deleted", "{0}new", "{1}rewritten")
		requireKeysAfterApply(false, "{0}new", "{1}rewritten")
		panic(endOfScript)
	})
}
