package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/logvotes"
)

type shardReplica struct {
	machine *machine
	shard   uint32
}

type observedPrepare struct {
	id kv.TxnID
	// appendTime is zero until the recipient has sent its vote to a follower. A lock can delay that.
	appendTime time.Duration
}

// uncommittedTail bounds the append times of the votes that a surviving follower can have without their commit index.
type uncommittedTail struct{ start, end time.Duration }

// observePrepare records a prepare, and the first append with its vote.
func (s *simulation) observePrepare(from, to *machine, message wire.Message) {
	prepares := s.faults.preparesByReplica
	if prepares == nil {
		return
	}
	switch message := message.(type) {
	case *wire.Prepare:
		recipient := shardReplica{to, message.Shard}
		prepares[recipient] = append(prepares[recipient], observedPrepare{id: message.TxnID()})
	case *wire.Raft:
		received := prepares[shardReplica{from, message.Shard}]
		for _, id := range s.listAppendedVotes(message) {
			if index := slices.IndexFunc(received, func(prepare observedPrepare) bool { return prepare.id == id }); index >= 0 && received[index].appendTime == 0 {
				received[index].appendTime = s.now
			}
		}
	}
}

// listAppendedVotes returns the transactions whose yes votes message replicates.
func (s *simulation) listAppendedVotes(message *wire.Raft) []kv.TxnID {
	var entries [][]byte
	for _, entry := range message.Entries {
		if kv.ShardID(message.Shard) != kv.ControlGroup && raftpb.EntryType(entry.Type) == raftpb.EntryNormal && len(entry.Data) > 0 {
			entries = append(entries, entry.Data)
		}
	}
	if len(entries) == 0 {
		return nil
	}
	ids, err := logvotes.ListUndecided(entries)
	if err != nil {
		s.fail("setup", "an append to shard %d does not decode: %v", message.Shard, err)
	}
	return ids
}

// mayHaveUncertainVote reports whether entry has all of its parts, of which the survivor of `node recover`
// can have voted on one itself, or can have received one without its commit index.
func (s *simulation) mayHaveUncertainVote(entry *pb.LostTransaction) bool {
	if loss := s.faults.historyLoss; loss == nil || !loss.isRecovery || len(entry.MissingShards) > 0 {
		return false
	}
	id, _ := kv.DecodeTxnID(entry.TransactionId)
	for recipient, prepares := range s.faults.preparesByReplica {
		tail, isLostLeader := s.faults.uncommittedTailsByLeader[recipient]
		for _, prepare := range prepares {
			isInTail := isLostLeader && tail.start <= prepare.appendTime && prepare.appendTime <= tail.end
			if prepare.id == id && (isInTail || slices.Contains(s.faults.survivingLeaders, recipient)) {
				return true
			}
		}
	}
	return false
}
