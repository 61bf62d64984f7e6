package wire

func init() {
	register[FetchChanges](ToReplica, DataLane)
	register[Changes](ToGateway, BulkLane)
}

// Kind implements Message.
func (*FetchChanges) Kind() Kind { return 120 }

// Kind implements Message.
func (*Changes) Kind() Kind { return 121 }

// NewReply returns an answer to request that has only its status.
func (request *FetchChanges) NewReply(status Changes_Status) *Changes {
	return &Changes{Shard: request.Shard, FeedId: request.FeedId, Status: status, After: request.After, WallTime: request.WallTime}
}
