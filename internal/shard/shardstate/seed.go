package shardstate

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// EncodeSeedCheckpoint returns the metadata of a replica that starts with rows at kv.SeedTimestamp. rowsID identifies them, and
// must not be zero. It serves as the first incarnation and commit digest, so replicas with the same rows prove a common history (H1, H12).
func EncodeSeedCheckpoint(rowsID uint64, primarySite string, mode *wire.Mode, position *wire.LogPosition) storage.Meta {
	const start = uint64(kv.SeedTimestamp)
	digests := commitDigests{fixed: DigestPoint{kv.SeedTimestamp, rowsID}}
	return EncodeCheckpoint(&wire.ShardCheckpoint{
		Position: position, Mode: mode, ClosedTimestamp: start, ResolvedTimestamp: start, LastCommitTimestamp: start, GcThreshold: start,
		Incarnations:  []*wire.Incarnation{{Id: rowsID, Site: primarySite, IsAlwaysRecorded: true, HasDigest: true, DigestStart: new(uint64)}},
		CommitDigests: digests.encode(),
	})
}
