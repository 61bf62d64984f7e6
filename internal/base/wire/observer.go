package wire

import "cmp"

func init() {
	register[ObserverRequest](ToAgent, ControlLane)
	register[ObserverReply](ToAgent, ControlLane)
	allowToWitness[ObserverRequest]()
	allowFromWitness[ObserverReply]()
}

// Kind implements Message.
func (*ObserverRequest) Kind() Kind { return 240 }

// Kind implements Message.
func (*ObserverReply) Kind() Kind { return 241 }

// IsAfter reports whether stamp is later than other. Either may be nil, which precedes every stamp.
func (stamp *DiskStamp) IsAfter(other *DiskStamp) bool {
	return cmp.Or(
		cmp.Compare(stamp.GetStartCount(), other.GetStartCount()),
		cmp.Compare(stamp.GetLogPosition(), other.GetLogPosition()),
	) > 0
}
