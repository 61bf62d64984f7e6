package wire

// The kinds of the control plane's messages are 64 to 127.

func init() {
	register[Heartbeat](ToAgent, ControlLane)
	register[NodeReports](ToAgent, ControlLane)
	register[SiteUpdate](ToAgent, ControlLane)
	register[StandbyOutage](ToAgent, ControlLane)
	register[CrossSiteHeartbeat](ToAgent, ControlLane)
	register[ProcedureCall](ToAgent, ControlLane)
	register[ProcedureReply](ToAgent, ControlLane)
	register[ControlSnapshotRequest](ToAgent, ControlLane)
	register[ControlSnapshot](ToAgent, ControlLane)
	register[LostSources](ToGateway, LocalLane)
	register[MergeProgress](ToAgent, LocalLane)
	register[StateConfirmed](ToWorkers, LocalLane)
	register[StateOutdated](ToGateway, LocalLane)
	register[QuorumRecoveryTermRequest](ToAgent, ControlLane)
	register[QuorumRecoveryTerm](ToReplica, ControlLane)
}

// Kind implements Message.
func (*Heartbeat) Kind() Kind { return 64 }

// Kind implements Message.
func (*NodeReports) Kind() Kind { return 65 }

// Kind implements Message.
func (*SiteUpdate) Kind() Kind { return 66 }

// Kind implements Message.
func (*CrossSiteHeartbeat) Kind() Kind { return 67 }

// Kind implements Message.
func (*ProcedureCall) Kind() Kind { return 68 }

// Kind implements Message.
func (*ProcedureReply) Kind() Kind { return 69 }

// Kind implements Message.
func (*ControlSnapshotRequest) Kind() Kind { return 70 }

// Kind implements Message.
func (*ControlSnapshot) Kind() Kind { return 71 }

// Kind implements Message.
func (*LostSources) Kind() Kind { return 72 }

// Kind implements Message.
func (*MergeProgress) Kind() Kind { return 73 }

// Kind implements Message.
func (*QuorumRecoveryTermRequest) Kind() Kind { return 80 }

// Kind implements Message.
func (*QuorumRecoveryTerm) Kind() Kind { return 81 }

// Kind implements Message.
func (*StateConfirmed) Kind() Kind { return 82 }

// Kind implements Message.
func (*StateOutdated) Kind() Kind { return 87 }

// Kind implements Message.
func (*StandbyOutage) Kind() Kind { return 180 }
