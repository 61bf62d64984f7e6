// Package tournament merges sorted sequences of keys with a tree of losers.
//
// Keys share long prefixes, which plain comparisons would read again at each level. So each node has the offset-value
// code of its key: where it first differs from the key that it lost to, and its bytes there. The losers on the winner's path
// all have codes relative to the winner, so most matches compare two integers. See journal/storage-cost.md.
package tournament

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// A key is divided into columns, of which the last is incomplete or empty. From its high bits down, a code has
// maxColumn less the index of a column, the column's bytes and their count. So a lower code is an earlier key.
const (
	columnBytes = 4
	countBits   = 8
	valueBits   = 8*columnBytes + countBits
	maxColumn   = 1<<(64-valueBits) - 2

	equalCode     = 0
	exhaustedCode = math.MaxUint64
)

type node struct {
	code   uint64
	source int
}

// Tree finds the source with the first key, and of equal keys the lowest source. A source must not repeat a key.
// The zero value has no source.
type Tree struct {
	keys [][]byte
	// nodes[0] is the winner. Node n > 0 is the loser of the match between its children 2n and 2n+1, and source i is leaf len(keys)+i.
	nodes []node
	// valueMask inverts the values in a descending Tree.
	valueMask uint64
}

// Reset starts a merge of sourceCount sources. The Tree retains the current key of each source.
func (tree *Tree) Reset(direction kv.Direction, sourceCount int, getFirstKey func(source int) []byte) {
	tree.keys, tree.nodes = slices.Grow(tree.keys[:0], sourceCount), slices.Grow(tree.nodes[:0], sourceCount)[:sourceCount]
	if tree.valueMask = 0; direction == kv.Descending {
		tree.valueMask = 1<<valueBits - 1
	}
	for source := range sourceCount {
		tree.keys = append(tree.keys, getFirstKey(source))
	}
	if sourceCount > 0 {
		tree.nodes[0] = tree.buildSubtree(1)
	}
}

// buildSubtree fills in the losers from position down, and returns their winner.
func (tree *Tree) buildSubtree(position int) node {
	if source := position - len(tree.keys); source >= 0 {
		return node{tree.encodeColumn(tree.keys[source], 0), source}
	}
	winner, loser := tree.buildSubtree(2*position), tree.buildSubtree(2*position+1)
	if winner.code == loser.code {
		winner, loser = tree.breakTie(winner, loser)
	} else if loser.code < winner.code {
		winner, loser = loser, winner
	}
	tree.nodes[position] = loser
	return winner
}

// IsExhausted reports whether no source has a key.
func (tree *Tree) IsExhausted() bool {
	return len(tree.nodes) == 0 || tree.nodes[0].code == exhaustedCode
}

// GetWinner returns the source with the first key. The Tree must not be exhausted.
func (tree *Tree) GetWinner() int { return tree.nodes[0].source }

// IsKeyRepeated reports whether there is a winner with the same key as the previous one. It must follow AdvanceWinner or RemoveWinner.
func (tree *Tree) IsKeyRepeated() bool { return tree.nodes[0].code == equalCode }

// AdvanceWinner moves the winner from previousKey to key. Its source may have overwritten the slice that it gave for previousKey.
func (tree *Tree) AdvanceWinner(previousKey, key []byte) {
	source := tree.GetWinner()
	tree.keys[source] = key
	tree.replayMatches(node{tree.encodeColumn(key, crbytes.CommonPrefix(previousKey, key)/columnBytes), source})
}

// RemoveWinner ends the winner's source.
func (tree *Tree) RemoveWinner() { tree.replayMatches(node{exhaustedCode, tree.GetWinner()}) }

func (tree *Tree) replayMatches(winner node) {
	nodes := tree.nodes
	for position := (len(nodes) + winner.source) / 2; position > 0; position /= 2 {
		loser := nodes[position]
		if winner.code == loser.code {
			winner, loser = tree.breakTie(winner, loser)
		} else if loser.code < winner.code {
			winner, loser = loser, winner
		}
		nodes[position] = loser
	}
	nodes[0] = winner
}

// breakTie orders two nodes with equal codes, and makes the loser's code relative to the winner.
func (tree *Tree) breakTie(left, right node) (winner, loser node) {
	if right.source < left.source {
		left, right = right, left
	}
	if left.code == equalCode || left.code == exhaustedCode {
		return left, right
	}
	leftKey, rightKey := tree.keys[left.source], tree.keys[right.source]
	sharedBytes := crbytes.CommonPrefix(leftKey, rightKey)
	if sharedBytes == len(leftKey) && sharedBytes == len(rightKey) {
		return left, node{equalCode, right.source}
	}
	leftCode, rightCode := tree.encodeColumn(leftKey, sharedBytes/columnBytes), tree.encodeColumn(rightKey, sharedBytes/columnBytes)
	if leftCode < rightCode {
		return left, node{rightCode, right.source}
	}
	return right, node{leftCode, left.source}
}

// encodeColumn returns the code of key relative to an earlier key from which it first differs in column.
func (tree *Tree) encodeColumn(key []byte, column int) uint64 {
	var value uint64
	if rest := key[column*columnBytes:]; len(rest) >= columnBytes {
		value = uint64(binary.BigEndian.Uint32(rest))<<countBits | columnBytes
	} else {
		for index, character := range rest {
			value |= uint64(character) << (valueBits - 8 - 8*index)
		}
		value |= uint64(len(rest))
	}
	return uint64(maxColumn-column)<<valueBits | (value ^ tree.valueMask)
}
