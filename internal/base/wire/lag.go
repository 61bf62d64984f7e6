package wire

func init() {
	register[LagQuery](ToGateway, ControlLane)
	register[LagReport](ToGateway, ControlLane)
}

// Kind implements Message.
func (*LagQuery) Kind() Kind { return 244 }

// Kind implements Message.
func (*LagReport) Kind() Kind { return 245 }
