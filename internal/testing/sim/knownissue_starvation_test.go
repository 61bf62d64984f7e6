package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// listKeysOfDifferentShards returns two keys.
func (s *simulation) listKeysOfDifferentShards(prefix string) [][]byte {
	for tag := 0; ; tag++ {
		if key := formatKey(prefix, tag); kv.ShardOfKey(key, s.scenario.deployment.ShardCount) != 0 {
			return [][]byte{s.findKeyOfFirstShard(prefix), key}
		}
	}
}

// crashCoordinatorOnStarvedNodes crashes the coordinator of a prepared cross-shard transaction, and from then on delays
// each batch of the workers by batchDelay. The other nodes must decide it within the time of P3.
func (s *simulation) crashCoordinatorOnStarvedNodes(p *process, batchDelay time.Duration) {
	keys := s.listKeysOfDifferentShards(flagPrefix)
	// The coordinator has no replica of the first shard, so it needs that shard's vote from the network.
	members := s.listMembers(east)
	coordinator := members[slices.IndexFunc(members, func(m *machine) bool {
		return !slices.Contains(s.monitor.siteStates[east].Shards[0].Nodes, uint32(m.settings.ID))
	})]
	isPrepared := false
	s.dropMessages(func(_, to *machine, message wire.Message) bool {
		vote, isVote := message.(*wire.Vote)
		isPrepared = isPrepared || to == coordinator && isVote && vote.Shard == 0 && vote.State == wire.TxnState_TXN_STATE_PREPARED
		return to == coordinator && isVote
	})
	writer := s.startProcess(func(p *process) { s.tryPut(p, coordinator, keys...) })
	for deadline := s.now + recoveryTimeout; !isPrepared; p.sleep(time.Millisecond) {
		if s.now > deadline {
			s.fail("setup", "no transaction has been prepared")
		}
	}
	writer.stop()
	coordinator.crash(false)
	for _, m := range members {
		m.batchDelay = batchDelay
	}
	// The monitor now fails if a leader reports a transaction as in doubt for longer than P3 allows.
	s.healFaults()
	p.sleep(20 * time.Second)
	if len(s.monitor.inDoubtSince) == 0 {
		s.fail("setup", "no transaction was in doubt")
	}
}

func TestStarvedNodesResolveTransactionInTime(t *testing.T) {
	t.Parallel()
	checkResolution := func(batchDelay time.Duration) func(seed uint64) error {
		return func(seed uint64) error {
			options := Options{Seed: seed, hasLargePrimary: true, standbyShapes: []siteShape{{}}}
			return checkScriptAlone(options, func(s *simulation, p *process) { s.crashCoordinatorOnStarvedNodes(p, batchDelay) })
		}
	}
	require.NoError(t, checkSeeds(checkResolution(0)))
	knownissue.RequireFailure(t, `^P3 in doubt at .*: transaction \w+ has been in doubt since`, searchSeeds(checkResolution(500*time.Millisecond)))
}

// applyBesideLockOwners applies a lost transaction with --overwrite, while ownersPerRow clients lock and update each of its two rows.
func (s *simulation) applyBesideLockOwners(p *process, ownersPerRow int) {
	const holdTime = 30 * time.Millisecond
	keys := s.listKeysOfDifferentShards(listPrefix)
	healLink := s.dropMessages(isBetweenSites)
	s.requirePut(p, s.machines[0], keys...)
	s.promoteWithoutLink(p)
	healLink()
	entries := s.listEntriesOfKeys(s.readConvergedState(p), keys...)
	if len(entries) != 1 {
		s.fail("setup", "the lost transaction has the entries %v", entries)
	}
	m, commitCount := s.listMachines(west)[0], 0
	for index := range ownersPerRow * len(keys) {
		s.startProcess(func(p *process) {
			call := func(request *pb.Request) *pb.Response {
				return awaitResult(p, recoveryTimeout, func(complete func(*pb.Response)) { s.submitUnrecorded(m, request, complete) })
			}
			for row := [][]byte{keys[index%len(keys)]}; ; {
				owner := s.random.Uint64() | 1
				read := call(&pb.Request{Get: &pb.GetRequest{Keys: row, LockOwner: owner, BindToLeader: true}}).GetGet()
				if p.sleep(holdTime); read == nil {
					continue
				}
				id := kv.NewTxnID(kv.Timestamp(read.ReadPoint.Timestamp).Epoch(), 0, s.random.Uint64())
				commit := &pb.CommitRequest{TransactionId: id.Append(nil), ReadPoint: read.ReadPoint, ReadKeys: row, LockOwner: owner, Mutations: []*pb.Mutation{newPut(row[0], id.Append(nil))}}
				if call(&pb.Request{Commit: commit}).GetCommit() != nil {
					commitCount++
				}
			}
		})
	}
	p.sleep(2 * time.Second)
	if commitCount < ownersPerRow {
		s.fail("setup", "the lock owners have committed %d transactions, expected at least %d", commitCount, ownersPerRow)
	}
	request := &pb.SettleLostTransactionsRequest{State: pb.LostTransaction_APPLIED, Ids: []string{entries[0].Id}, Overwrite: true}
	response, err := m.instance.openReconciliationLog().Settle(newProcessContext(context.Background(), p), request)
	if err != nil {
		s.fail("setup", "the apply failed: %v", err)
	} else if response.Errors[0] != "" {
		s.fail("starvation", "the entry was refused: %s", response.Errors[0])
	}
}

func TestApplySucceedsOnHotRows(t *testing.T) {
	t.Parallel()
	checkApply := func(ownersPerRow int) error {
		return checkSeeds(func(seed uint64) error {
			options := Options{Seed: seed, standbyShapes: []siteShape{{3, 3}}}
			return checkScriptAlone(options, func(s *simulation, p *process) { s.applyBesideLockOwners(p, ownersPerRow) })
		})
	}
	require.NoError(t, checkApply(0))
	require.NoError(t, checkApply(8))
}
