package wire

func init() {
	register[FetchChanges](ToReplica, DataLane)
	register[Changes](ToGateway, BulkLane)
	register[EndFetch](ToReplica, DataLane)
}

// Kind implements Message.
func (*FetchChanges) Kind() Kind { return 120 }

// Kind implements Message.
func (*Changes) Kind() Kind { return 121 }

// Kind implements Message.
func (*EndFetch) Kind() Kind { return 122 }

// NewReply returns an answer to request that has only its status.
func (request *FetchChanges) NewReply(status Changes_Status) *Changes {
	return &Changes{Shard: request.Shard, FeedId: request.FeedId, Status: status, After: request.After, WallTime: request.WallTime}
}
