package kv

// An ID from Begin has, after its epoch, taggedIDMarker, a 32-bit tag of its timeline and a sequence number.
const taggedIDMarker uint16 = 0xb7e1

func computeTimelineTag(timeline uint64) uint32 { return uint32(timeline>>32) ^ uint32(timeline) }

// NewTaggedTxnID returns an ID that identifies timeline. sequence must be unique within epoch.
func NewTaggedTxnID(epoch Epoch, timeline uint64, sequence uint32) TxnID {
	return NewTxnID(epoch, taggedIDMarker, uint64(computeTimelineTag(timeline))<<32|uint64(sequence))
}

// IsTagged reports whether id has the form of NewTaggedTxnID, as one in 65,536 random IDs has too.
func (id TxnID) IsTagged() bool { return uint16(id.High) == taggedIDMarker }

// IsTaggedWith reports whether NewTaggedTxnID has returned id for timeline.
func (id TxnID) IsTaggedWith(timeline uint64) bool {
	return id.IsTagged() && uint32(id.Low>>32) == computeTimelineTag(timeline)
}
