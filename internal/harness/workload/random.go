package workload

import "math/bits"

// random is the SplitMix64 generator. Unlike rand.Rand it can be seeded for
// every operation and value without an allocation or an interface call.
type random uint64

func (r *random) nextUint64() uint64 {
	*r += 0x9e3779b97f4a7c15
	value := uint64(*r)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// nextBelow returns an integer in [0, limit).
func (r *random) nextBelow(limit uint64) uint64 {
	value, _ := bits.Mul64(r.nextUint64(), limit)
	return value
}

// nextBetween returns an integer in [minimum, maximum].
func (r *random) nextBetween(minimum, maximum int) int {
	return minimum + int(r.nextBelow(uint64(maximum-minimum+1)))
}

// nextFloat returns a number in [0, 1).
func (r *random) nextFloat() float64 { return float64(r.nextUint64()>>11) / (1 << 53) }

// mixBits derives an independent seed from seed and salt.
func mixBits(seed, salt uint64) uint64 {
	first := random(seed)
	second := random(first.nextUint64() ^ salt)
	return second.nextUint64()
}
