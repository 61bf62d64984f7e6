package wire

func init() { register[ForwardVotes](ToReplica, DataLane) }

// Kind implements Message.
func (*ForwardVotes) Kind() Kind { return 160 }
