package sim

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/minlz"
)

// codecFaultDivisor is the number of blocks among which each kind of encoder fault hits one.
const codecFaultDivisor = 64

// encodeWithFaults is a wire.BlockEncoder that returns a block of other bytes, or an
// invalid one, for some inputs. As with a real fault, the input alone decides.
func (s *simulation) encodeWithFaults(buffer, data []byte, level int) ([]byte, error) {
	switch hash := xxhash.Sum64(data); hash % codecFaultDivisor {
	case 0:
		s.counts["block with a wrong byte"]++
		data = bytes.Clone(data)
		data[hash/codecFaultDivisor%uint64(len(data))] ^= 1
		return minlz.Encode(buffer, data, level)
	case 1:
		s.counts["truncated block"]++
		block, err := minlz.Encode(buffer, data, level)
		return block[:len(block)/2], err
	default:
		return minlz.Encode(buffer, data, level)
	}
}
