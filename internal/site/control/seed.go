package control

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// omitSeed returns report as if the shard had started without rows. A site with only its seed is new: a
// cut at kv.SeedTimestamp would prove that it has followed a primary, and fence the one that it starts with.
func omitSeed(report *wire.ShardReport) *wire.ShardReport {
	const seed = uint64(kv.SeedTimestamp)
	if report.ResolvedTimestamp != seed && report.AppliedTimestamp != seed && report.LastCommitTimestamp != seed {
		return report
	}
	report = report.CloneVT()
	for _, timestamp := range []*uint64{&report.ResolvedTimestamp, &report.AppliedTimestamp, &report.LastCommitTimestamp} {
		if *timestamp == seed {
			*timestamp = 0
		}
	}
	return report
}
