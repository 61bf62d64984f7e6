package wire

func init() { register[RecoveryChanges](ToReplica, BulkLane) }

// Kind implements Message.
func (*RecoveryChanges) Kind() Kind { return 125 }
