package wire

func init() {
	register[HistoryMismatch](ToReplica, DataLane)
	register[RollbackFloors](ToAgent, ControlLane)
}

// Kind implements Message.
func (*HistoryMismatch) Kind() Kind { return 100 }

// Kind implements Message.
func (*RollbackFloors) Kind() Kind { return 101 }
