package sim

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// lockOneByOne locks keys as successive GetForUpdate calls do, and returns the commit request for the last read.
func (c *client) lockOneByOne(keys [][]byte, onFirstGrant func()) *pb.CommitRequest {
	s := c.sim
	owner, read := s.random.Uint64()|1, &pb.GetResponse{}
	for count := 1; count <= len(keys); count++ {
		get := &pb.GetRequest{Keys: keys[:count], LockOwner: owner, LockPriority: read.LockPriority, BindToLeader: true, PreviousReadPoint: read.ReadPoint}
		response := awaitResult(c.process, recoveryTimeout, func(complete func(*pb.Response)) {
			s.submit(drawElement(s, s.listMembers(east)...), &pb.Request{Get: get}, complete)
		})
		if read = response.GetGet(); read == nil {
			s.fail("contention", "locking %q returned {%v}", get.Keys, response)
			return nil
		}
		if count == 1 {
			onFirstGrant()
		}
		c.process.sleep(2 * clientLatency)
	}
	request := &pb.CommitRequest{ReadPoint: read.ReadPoint, ReadKeys: keys, LockOwner: owner}
	for index, key := range keys {
		list := append(bytes.Clone(read.Values[index].Value), c.drawValue()...)
		request.Mutations = append(request.Mutations, newPut(key, list[max(0, len(list)-maxListBytes):]))
	}
	return request
}

// Three quarters of the clients lock all of three rows, each time in another order, and the others lock one.
func TestLockSetsInAnyOrderCommitAtOnceWithBoundedOvertaking(t *testing.T) {
	const clientCount, rowCount, commitsPerClient = 16, 3, 6
	runScriptOnSeeds(t, func(s *simulation, p *process) {
		s.faults.clientsPausedUntil = math.MaxInt64
		p.sleep(5 * time.Second)
		// committedStarts has the start times of the multi-row transactions that have committed.
		var committedStarts []time.Duration
		runTransaction := func(c *client, keyCount int) {
			var keys [][]byte
			for _, tag := range s.random.Perm(rowCount)[:keyCount] {
				keys = append(keys, formatKey(listPrefix, tag))
			}
			start, firstGrant := s.now, s.now
			request := c.lockOneByOne(keys, func() { firstGrant = s.now })
			if request == nil {
				return
			}
			addMarkers(request, len(s.history.assignedIDs))
			id := kv.NewTxnID(kv.Timestamp(request.ReadPoint.Timestamp).Epoch(), 0, s.random.Uint64())
			request.TransactionId, s.history.assignedIDs = id.Append(nil), append(s.history.assignedIDs, id)
			if response := c.callPrimary(&pb.Request{Commit: request}); response.GetCommit() == nil {
				s.fail("contention", "the commit of %q returned {%v}", keys, response)
			}
			if keyCount > 1 {
				younger := slices.DeleteFunc(slices.Clone(committedStarts), func(other time.Duration) bool { return other <= firstGrant })
				if committedStarts = append(committedStarts, start); len(younger) > 1 {
					s.fail("contention", "%d transactions began after the first grant of %q and committed earlier, expected at most 1", len(younger), keys)
				}
			}
		}
		finishedCount := 0
		for index := range clientCount {
			s.startProcess(func(p *process) {
				c, keyCount := &client{sim: s, process: p, primarySite: east, knowsMembers: true}, rowCount
				if index%4 == 0 {
					keyCount = 1
				}
				for range commitsPerClient {
					runTransaction(c, keyCount)
				}
				finishedCount++
			})
		}
		for finishedCount < clientCount {
			p.sleep(100 * time.Millisecond)
		}
		s.faults.clientsPausedUntil = 0
	})
}
