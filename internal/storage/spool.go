package storage

import (
	"cmp"
	"errors"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ErrDamagedSpoolPage reports a page whose checksum does not match.
var ErrDamagedSpoolPage = errors.New("the spooled page is damaged")

// SpoolPageID identifies a page of a Spool.
type SpoolPageID struct {
	Shard    kv.ShardID
	Sequence uint64
}

// Compare orders pages by shard and sequence.
func (id SpoolPageID) Compare(other SpoolPageID) int {
	return cmp.Or(cmp.Compare(id.Shard, other.Shard), cmp.Compare(id.Sequence, other.Sequence))
}

// Spool holds pages that a node has yet to deliver. They outlast the base of their shard. Its methods block.
type Spool interface {
	// WriteSpoolPage stores data atomically and durably.
	WriteSpoolPage(id SpoolPageID, data []byte) error
	// ReadSpoolPage returns the data of WriteSpoolPage.
	ReadSpoolPage(id SpoolPageID) ([]byte, error)
	// ListSpoolPages returns all IDs in ascending order.
	ListSpoolPages() ([]SpoolPageID, error)
	// DeleteSpoolPage may be undone by a crash.
	DeleteSpoolPage(id SpoolPageID) error
}
