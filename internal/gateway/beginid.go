package gateway

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// The low 2*feistelHalfBits bits of a sequence are secret, and the others are the low bits of the node's ID.
	feistelHalfBits   = 12
	feistelRoundCount = 10
)

// sequenceGenerator supplies the sequences of the IDs from Begin. Whoever knows an ID can abort its transaction, so they must
// be unpredictable. Random ones could collide, which would merge identical requests. So it encrypts a counter with a secret key.
type sequenceGenerator struct {
	env  actor.Env
	node kv.NodeID
	// roundCipher is nil before the first call.
	roundCipher cipher.Block
	counter     uint32
	block       [aes.BlockSize]byte
}

// generateSequence returns a value that no other call returns for epoch, on this node or another.
func (g *sequenceGenerator) generateSequence(epoch kv.Epoch) uint32 {
	if g.roundCipher == nil {
		key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, g.env.Random()), g.env.Random())
		g.roundCipher, _ = aes.NewCipher(key) // It refuses only other key sizes.
	}
	const halfMask = 1<<feistelHalfBits - 1
	g.counter++
	left, right := g.counter>>feistelHalfBits&halfMask, g.counter&halfMask
	for round := range uint64(feistelRoundCount) {
		binary.BigEndian.PutUint64(g.block[:], uint64(epoch))
		binary.BigEndian.PutUint64(g.block[8:], round<<32|uint64(right))
		g.roundCipher.Encrypt(g.block[:], g.block[:])
		left, right = right, left^binary.BigEndian.Uint32(g.block[:])&halfMask
	}
	return (uint32(g.node)<<feistelHalfBits|left)<<feistelHalfBits | right
}
