package workload

import (
	"math"
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Phase numbers the periods of a run that have the same hot set.
type Phase uint16

// distribution draws row indexes whose popularity ranks follow Zipf's law. It
// uses rejection-inversion (Hörmann and Derflinger), which is exact, takes
// constant time and, unlike rand.Zipf, accepts exponents below 1.
type distribution struct {
	rowCount uint64
	exponent float64
	// Sampling inverts a uniform value in (lowerIntegral, upperIntegral].
	lowerIntegral, upperIntegral float64
	// squeeze accepts nearly all samples without evaluating the exact bound.
	squeeze float64
	// stride is coprime to rowCount, so that multiplying by it permutes the ranks.
	stride uint64
	seed   uint64
}

func newDistribution(rowCount uint64, exponent float64, seed uint64) distribution {
	d := distribution{rowCount: rowCount, exponent: exponent, seed: seed}
	d.lowerIntegral = d.integrate(1.5) - 1
	d.upperIntegral = d.integrate(float64(rowCount) + 0.5)
	d.squeeze = 2 - d.invertIntegral(d.integrate(2.5)-d.computeWeight(2))
	// A stride near the golden section puts consecutive ranks far apart.
	d.stride = uint64(float64(rowCount) / math.Phi)
	for computeGreatestCommonDivisor(d.stride, rowCount) != 1 {
		d.stride++
	}
	return d
}

func computeGreatestCommonDivisor(left, right uint64) uint64 {
	for right != 0 {
		left, right = right, left%right
	}
	return left
}

// computeWeight returns the relative probability of rank, which starts at 1.
func (d *distribution) computeWeight(rank float64) float64 { return math.Pow(rank, -d.exponent) }

func (d *distribution) integrate(rank float64) float64 {
	return math.Expm1((1-d.exponent)*math.Log(rank)) / (1 - d.exponent)
}

func (d *distribution) invertIntegral(integral float64) float64 {
	return math.Exp(math.Log1p(integral*(1-d.exponent)) / (1 - d.exponent))
}

// drawRank returns a rank in [1, rowCount].
func (d *distribution) drawRank(source *random) uint64 {
	for {
		integral := d.upperIntegral + source.nextFloat()*(d.lowerIntegral-d.upperIntegral)
		position := d.invertIntegral(integral)
		rank := min(max(math.Floor(position+0.5), 1), float64(d.rowCount))
		if rank-position <= d.squeeze || integral >= d.integrate(rank+0.5)-d.computeWeight(rank) {
			return uint64(rank)
		}
	}
}

// scrambleRank returns the index of the row that has rank during phase.
func (d *distribution) scrambleRank(rank uint64, phase Phase) uint64 {
	return (rank*d.stride + mixBits(d.seed, uint64(phase))>>32) % d.rowCount
}

func (d *distribution) drawIndex(source *random, phase Phase) uint64 {
	return d.scrambleRank(d.drawRank(source), phase)
}

// accountSampler draws accounts from all shards or from a given one.
type accountSampler struct {
	distribution
	shardOfAccount []kv.ShardID
	// accountsByShard has no empty element.
	accountsByShard [][]uint32
	// weightsByPhase caches computeWeights: Phase to *phaseWeights.
	weightsByPhase sync.Map
}

// newAccountSampler creates minimumCount accounts, or more if a shard would have none.
func newAccountSampler(minimumCount uint64, shardCount int, seed uint64) *accountSampler {
	sampler := &accountSampler{accountsByShard: make([][]uint32, shardCount)}
	for emptyShardCount := shardCount; emptyShardCount > 0 || sampler.count() < minimumCount; {
		shard := shardOfID(sampler.count(), shardCount)
		if len(sampler.accountsByShard[shard]) == 0 {
			emptyShardCount--
		}
		sampler.accountsByShard[shard] = append(sampler.accountsByShard[shard], uint32(sampler.count()))
		sampler.shardOfAccount = append(sampler.shardOfAccount, shard)
	}
	sampler.distribution = newDistribution(sampler.count(), hotExponent, seed)
	return sampler
}

func (s *accountSampler) count() uint64 { return uint64(len(s.shardOfAccount)) }

// drawInShard draws from the distribution conditioned on shard. Rejection
// sampling would take about as many draws as there are shards.
func (s *accountSampler) drawInShard(source *random, phase Phase, shard kv.ShardID) uint64 {
	weights := s.findWeights(phase)
	// With millions of accounts, computing them on demand would stall the load for 300 ms.
	weights.prefetch.Do(func() { go s.findWeights(phase + 1).get() })
	cumulative := weights.get()[shard]
	index, _ := slices.BinarySearch(cumulative, float32(source.nextFloat())*cumulative[len(cumulative)-1])
	return uint64(s.accountsByShard[shard][index])
}

// phaseWeights computes the weights of one phase once. Their first use starts to compute the next phase's.
type phaseWeights struct {
	get      func() [][]float32
	prefetch sync.Once
}

func (s *accountSampler) findWeights(phase Phase) *phaseWeights {
	weights, ok := s.weightsByPhase.Load(phase)
	if !ok {
		weights, _ = s.weightsByPhase.LoadOrStore(phase, &phaseWeights{get: sync.OnceValue(func() [][]float32 { return s.computeWeights(phase) })})
	}
	return weights.(*phaseWeights)
}

// computeWeights returns the cumulative weights of accountsByShard during phase.
func (s *accountSampler) computeWeights(phase Phase) [][]float32 {
	weights := make([]float64, s.count())
	for rank := uint64(1); rank <= s.count(); rank++ {
		weights[s.scrambleRank(rank, phase)] = s.computeWeight(float64(rank))
	}
	cumulative := make([][]float32, len(s.accountsByShard))
	for shard, accounts := range s.accountsByShard {
		cumulative[shard] = make([]float32, len(accounts))
		sum := 0.0
		for index, account := range accounts {
			sum += weights[account]
			cumulative[shard][index] = float32(sum)
		}
	}
	return cumulative
}
