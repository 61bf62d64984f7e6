package wire

func init() { register[PinRenewal](ToWorkers, DataLane) }

// Kind implements Message.
func (*PinRenewal) Kind() Kind { return 140 }
