package wire

func init() { register[RecoveryChanges](ToReplica, DataLane) }

// Kind implements Message.
func (*RecoveryChanges) Kind() Kind { return 125 }
