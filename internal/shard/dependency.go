package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// encodeParticipants returns kv.Commit.Participants for request. The result may alias buffer.
func encodeParticipants(buffer []byte, request *wire.Prepare) kv.ShardList {
	dependency := kv.Unconditional
	if len(request.ReadKeys)+len(request.ReadRanges)+len(request.Conditions) > 0 {
		dependency = kv.Conditional
	}
	return kv.ShardList(request.Participants).WithDependency(buffer, dependency)
}
