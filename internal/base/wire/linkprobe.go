package wire

func init() {
	register[LinkProbe](ToAgent, ControlLane)
	register[DataProbe](ToAgent, DataLane)
}

// Kind implements Message.
func (*LinkProbe) Kind() Kind { return 202 }

// Kind implements Message.
func (*DataProbe) Kind() Kind { return 208 }
