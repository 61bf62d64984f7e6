package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (s *simulation) holdRefills() (allow func()) {
	return s.dropMessages(func(from, to *machine, message wire.Message) bool {
		return isMessageOfType[*wire.DiffResponse](message) && isBetweenSites(from, to, message)
	})
}

func (o standbyOutage) getRefillStatus() *pb.RefillStatus {
	return o.getHolder().getStatus().GetStandby().GetRefill()
}

func TestOutageLogEndsRefillOfReturnedReplica(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.failed.crash(false)
		holder := o.getHolder()
		o.process.sleep(3 * time.Second)
		allowPages := o.dropMessages(func(_, _ *machine, message wire.Message) bool { return isMessageOfType[*wire.OutageLogPage](message) })
		defer o.holdRefills()()
		o.failed.start()
		o.waitForCondition(o.process, "a refill", func() bool { return o.getRefillStatus() != nil })
		o.process.sleep(time.Second)
		allowPages()
		// A transfer without responses ends by itself after timing.DiffStallTimeout.
		if o.process.sleep(3 * time.Second); holder.getStatus().GetStandby().GetRefill() != nil {
			o.fail("obsolete refill", "the replica still fetches rows after it has read the logs %v", o.getState().OutageLogs)
		}
	})
}

func TestEvacuationIsMeasuredAsRefill(t *testing.T) {
	runOutageScript(t, Options{rereplicationDelay: 2 * time.Second}, func(o standbyOutage) {
		allowRefills := o.holdRefills()
		o.crashUntilPrimaryLoss(o.failed)
		o.waitForCondition(o.process, "a refill in the status", func() bool { return o.getRefillStatus().GetShardCount() > 0 })
		allowRefills()
		o.waitForCatchUp()
	})
}

// The replica gets the log's batches at the pace at which they were written, so its distance from the cut stays the same.
func TestReplicaAtSpeedOfCutCatchesUp(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{3, 1}}, shardCount: 1}, func(s *simulation, p *process) {
		const gap = 6 * time.Second
		o := s.newStandbyOutage(p)
		o.failed.crash(true)
		o.process.sleep(gap)
		defer o.dropMessages(func(from, to *machine, message wire.Message) bool {
			page, isPage := message.(*wire.OutageLogPage)
			if !isPage || len(page.Batches) == 0 {
				return false
			}
			delayed, dueTime := page.CloneVT(), from.instance.loops[0].WallTime().Add(-gap).UnixNano()
			for len(delayed.Batches) > 0 && delayed.Batches[len(delayed.Batches)-1].WallTime > dueTime {
				delayed.Batches = delayed.Batches[:len(delayed.Batches)-1]
			}
			if len(delayed.Batches) > 0 && to.instance != nil {
				to.instance.deliver(from.settings.ID, delayed)
			}
			return true
		})()
		o.failed.start()
		for deadline := o.now + 4*time.Minute; len(o.getState().OutageLogs) > 0; o.process.sleep(time.Second) {
			if o.now > deadline {
				o.fail("P9 catch-up", "the running replica still needs the logs %v", o.getState().OutageLogs)
			}
		}
	}))
}

func TestStandbyWithoutSpaceGetsOnlyDeletes(t *testing.T) {
	runOutageScript(t, Options{standbyShapes: []siteShape{{1, 1}, {3, 1}}}, func(o standbyOutage) {
		o.faults.clientsPausedUntil = math.MaxInt64
		o.failed.disk.Stats.LowSpace = true
		o.sleepPastLagLimit()
		key := o.findKeyOfFirstShard(paddingPrefix)
		c := &client{sim: o.simulation, process: o.process, fixedGateway: o.machines[0], primarySite: east}
		// client.commit would add a marker row.
		commit := func(mutation *pb.Mutation) *pb.Error {
			topology := c.callMachine(o.machines[0], &pb.Request{GetTopology: &pb.GetTopologyRequest{}}).GetGetTopology()
			request := &pb.CommitRequest{
				TransactionId: kv.NewTxnID(kv.Epoch(topology.Epoch), 0, o.random.Uint64()).Append(nil), Mutations: []*pb.Mutation{mutation},
				ReadPoint: &pb.ReadPoint{Timeline: topology.Timelines[len(topology.Timelines)-1]},
			}
			return c.callMachine(o.machines[0], &pb.Request{Commit: request}).GetError()
		}
		if err := commit(newPut(key, nil)); err.GetCode() != pb.Error_THROTTLED {
			o.fail("disk space", "a put ends with {%v}", err)
		}
		if err := commit(&pb.Mutation{Kind: pb.Mutation_DELETE, Key: key}); err != nil {
			o.fail("disk space", "a delete ends with {%v}", err)
		}
		o.requireMovingCut()
		o.failed.disk.Stats.CriticalSpace = true
		if o.sleepPastLagLimit(); commit(&pb.Mutation{Kind: pb.Mutation_DELETE, Key: key}) == nil {
			o.fail("disk space", "the standby still takes the stream with a full disk")
		}
		panic(endOfScript)
	})
}
