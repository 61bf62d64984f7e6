package kv

// The IDs of the reconciliation log's own transactions have these 48 bits after
// the epoch, which a random ID has with negligible probability.
const (
	reservedIDHigh uint16 = 0x7265
	reservedIDLow  uint32 = 0x636f6e63
)

// NewReservedTxnID returns an ID that only the reconciliation log may use.
func NewReservedTxnID(epoch Epoch, unique uint32) TxnID {
	return NewTxnID(epoch, reservedIDHigh, uint64(reservedIDLow)<<32|uint64(unique))
}

// IsReserved reports whether id belongs to a transaction of the reconciliation log, which gets no entry if it is lost.
func (id TxnID) IsReserved() bool {
	return uint16(id.High) == reservedIDHigh && uint32(id.Low>>32) == reservedIDLow
}
