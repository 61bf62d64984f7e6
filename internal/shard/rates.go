package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// rateInterval is the period over which a leader averages its shard's rates.
const rateInterval = 2 * time.Second

// rateMeter measures a leader's commits and reads. The zero value has no rates yet.
type rateMeter struct {
	// These counts are since startTime.
	commitCount, readCount uint64
	startTime              time.Duration
	// These are the rates of the previous interval.
	commitsPerSecond, readsPerSecond uint32
}

// describeLoad adds the shard's rates and size to report.
func (s *localShard) describeLoad(report *wire.ShardReport) {
	m, now := &s.rates, s.env.Now()
	if elapsed := now - m.startTime; elapsed >= rateInterval {
		// Rounding up shows a shard with any request as active.
		computeRate := func(count uint64) uint32 { return uint32((time.Duration(count)*time.Second + elapsed - 1) / elapsed) }
		*m = rateMeter{startTime: now, commitsPerSecond: computeRate(m.commitCount), readsPerSecond: computeRate(m.readCount)}
	}
	report.CommitsPerSecond, report.ReadsPerSecond, report.TableBytes = m.commitsPerSecond, m.readsPerSecond, uint64(s.store.EstimateBaseBytes())
}
