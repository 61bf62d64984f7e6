package wire

func init() { register[Relay](ToReplica, DataLane) }

// Kind implements Message.
func (*Relay) Kind() Kind { return 181 }

// IsUrgent reports whether message must not wait for the flush interval, because the whole queue of a lock would.
func IsUrgent(message Message) bool {
	switch message := message.(type) {
	case *Relay, *Lock:
		return true
	case *Vote:
		return message.IsUrgent
	case *Forwarded:
		return message.IsUrgent
	default:
		return false
	}
}
