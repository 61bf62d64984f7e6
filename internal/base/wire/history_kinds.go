package wire

func init() { register[HistoryMismatch](ToReplica, DataLane) }

// Kind implements Message.
func (*HistoryMismatch) Kind() Kind { return 100 }
