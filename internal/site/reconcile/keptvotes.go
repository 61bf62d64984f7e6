package reconcile

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A kept vote is an undecided prepare whose vote is in the current history. No cut passes an undecided vote, so its shard
// had decided it, and only an outdated survivor of `node recover` exports it. The transaction is then live, has aborted, or has
// committed above the fork. So kept votes are an entry with an unknown outcome, unless they prove that no such commit exists.

func decodeKeptVote(row *pb.Row) (chunk *wire.LostChunk, isKeptVote bool) {
	if isMark(row) {
		return nil, false
	}
	chunk, err := decodeChunk(row)
	return chunk, err == nil && hasKeptVote(chunk)
}

// rowGroup summarizes the rows of one entry ID, which may span the pages of a scan.
type rowGroup struct {
	// lastKey is nil before the first row. lastOtherKey is that of the last row that is no kept vote, or nil.
	lastKey, lastOtherKey    []byte
	isSettled, isLossRefuted bool
	// unknownVoters are the participants without a certain kept vote. A commit is at the highest vote (T3), so a loss needs one.
	unknownVoters []kv.ShardID
}

// addRow takes the rows of the log in key order. The first row of another ID resets g.
func (g *rowGroup) addRow(row *pb.Row) (isKeptVote bool) {
	chunk, isKeptVote := decodeKeptVote(row)
	if !isSameEntry(g.lastKey, row.Key) {
		if *g = (rowGroup{}); isKeptVote {
			unmarkKeptVote(chunk)
			g.unknownVoters = slices.Collect(kv.ShardList(chunk.Participants).All())
		}
	}
	if g.lastKey, g.isSettled = row.Key, isMark(row); !isKeptVote {
		g.lastOtherKey = row.Key
		return false
	}
	// A later leader may have dropped an uncertain vote, and voted again above the fork.
	if g.isLossRefuted = g.isLossRefuted || chunk.LossRefuted; !chunk.Uncertain {
		g.unknownVoters = slices.DeleteFunc(g.unknownVoters, func(shard kv.ShardID) bool { return shard == decodePartShard(row.Key) })
	}
	return true
}

func (g *rowGroup) isEntry() bool {
	return g.lastOtherKey != nil || !g.isLossRefuted && len(g.unknownVoters) > 0
}

func (g *rowGroup) isPending() bool { return g.isEntry() && !g.isSettled }

// isEntry reports whether rows, which share an entry ID, may be of a lost transaction.
func isEntry(rows []*pb.Row) bool {
	var group rowGroup
	for _, row := range rows {
		if !group.addRow(row) {
			break
		}
	}
	return group.isEntry()
}
