package wire

// The kinds of the data plane's messages are 1 to 63.

func init() {
	register[Raft](ToReplica, DataLane)
	register[TermQuery](ToReplica, DataLane)
	register[TermConfirmation](ToReplica, DataLane)
	register[LogQuery](ToReplica, DataLane)
	register[LogReport](ToReplica, DataLane)
	register[JoinRequest](ToReplica, DataLane)
	register[Removal](ToReplica, DataLane)
	register[LogTruncated](ToReplica, DataLane)
	register[QuorumRecoveryOrder](ToAllActors, LocalLane)
	register[Read](ToReplica, DataLane)
	register[ReadNotice](ToReplica, DataLane)
	register[FetchResult](ToWorkers, LocalLane)
	register[ReadResult](ToGateway, DataLane)
	register[Lock](ToReplica, DataLane)
	register[Wound](ToGateway, DataLane)
	register[Pin](ToReplica, DataLane)
	register[Digest](ToReplica, DataLane)
	register[DigestResult](ToGateway, DataLane)
	register[Prepare](ToReplica, DataLane)
	register[Query](ToReplica, DataLane)
	register[Vote](ToGateway, DataLane)
	register[Decide](ToReplica, DataLane)
	register[InDoubt](ToGateway, LocalLane)
	register[Leaders](ToGateway, ControlLane)
	register[FreshEpochRequest](ToGateway, LocalLane)
	register[FreshEpoch](ToWorkers, LocalLane)
	register[SiteState](ToAllActors, LocalLane)
	register[SiteProgress](ToAllActors, LocalLane)
	register[Liveness](ToAllActors, LocalLane)
	register[Load](ToWorkers, LocalLane)
	register[ConnectionLost](ToAgent, LocalLane)
	register[EpochRequest](ToAgent, ControlLane)
	register[EpochResponse](ToGateway, ControlLane)
	register[ShardReports](ToAgent, LocalLane)
	register[ChangeBatch](ToReplica, DataLane)
	register[StreamAck](ToReplica, ControlLane)
	register[DiffRequest](ToReplica, BulkLane)
	register[DiffResponse](ToReplica, BulkLane)
	register[FetchLost](ToReplica, DataLane)
	register[FetchLostResult](ToGateway, BulkLane)
}

// Kind implements Message.
func (*Raft) Kind() Kind { return 1 }

// Kind implements Message.
func (*TermQuery) Kind() Kind { return 2 }

// Kind implements Message.
func (*TermConfirmation) Kind() Kind { return 3 }

// Kind implements Message.
func (*Read) Kind() Kind { return 4 }

// Kind implements Message.
func (*ReadResult) Kind() Kind { return 5 }

// Kind implements Message.
func (*ReadNotice) Kind() Kind { return 48 }

// Kind implements Message.
func (*FetchResult) Kind() Kind { return 170 }

// Kind implements Message.
func (*Lock) Kind() Kind { return 6 }

// Kind implements Message.
func (*Wound) Kind() Kind { return 56 }

// Kind implements Message.
func (*Pin) Kind() Kind { return 7 }

// Kind implements Message.
func (*Digest) Kind() Kind { return 8 }

// Kind implements Message.
func (*DigestResult) Kind() Kind { return 9 }

// Kind implements Message.
func (*Prepare) Kind() Kind { return 10 }

// Kind implements Message.
func (*Query) Kind() Kind { return 11 }

// Kind implements Message.
func (*Vote) Kind() Kind { return 12 }

// Kind implements Message.
func (*Decide) Kind() Kind { return 13 }

// Kind implements Message.
func (*InDoubt) Kind() Kind { return 14 }

// Kind implements Message.
func (*Leaders) Kind() Kind { return 15 }

// Kind implements Message.
func (*FreshEpochRequest) Kind() Kind { return 16 }

// Kind implements Message.
func (*FreshEpoch) Kind() Kind { return 17 }

// Kind implements Message.
func (*SiteState) Kind() Kind { return 18 }

// Kind implements Message.
func (*SiteProgress) Kind() Kind { return 19 }

// Kind implements Message.
func (*Liveness) Kind() Kind { return 20 }

// Kind implements Message.
func (*ConnectionLost) Kind() Kind { return 21 }

// Kind implements Message.
func (*EpochRequest) Kind() Kind { return 22 }

// Kind implements Message.
func (*EpochResponse) Kind() Kind { return 23 }

// Kind implements Message.
func (*ShardReports) Kind() Kind { return 24 }

// Kind implements Message.
func (*ChangeBatch) Kind() Kind { return 25 }

// Kind implements Message.
func (*StreamAck) Kind() Kind { return 26 }

// Kind implements Message.
func (*FetchLost) Kind() Kind { return 27 }

// Kind implements Message.
func (*FetchLostResult) Kind() Kind { return 28 }

// Kind implements Message.
func (*LogQuery) Kind() Kind { return 29 }

// Kind implements Message.
func (*LogReport) Kind() Kind { return 30 }

// Kind implements Message.
func (*JoinRequest) Kind() Kind { return 31 }

// Kind implements Message.
func (*Removal) Kind() Kind { return 32 }

// Kind implements Message.
func (*LogTruncated) Kind() Kind { return 33 }

// Kind implements Message.
func (*DiffRequest) Kind() Kind { return 34 }

// Kind implements Message.
func (*DiffResponse) Kind() Kind { return 35 }

// Kind implements Message.
func (*QuorumRecoveryOrder) Kind() Kind { return 36 }

// Kind implements Message.
func (*Load) Kind() Kind { return 49 }
