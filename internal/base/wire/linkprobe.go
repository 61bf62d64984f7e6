package wire

func init() { register[LinkProbe](ToAgent, ControlLane) }

// Kind implements Message.
func (*LinkProbe) Kind() Kind { return 202 }
