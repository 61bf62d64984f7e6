package observer

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

const (
	// recordKey is the log metadata that holds the node's wire.StartRecord.
	recordKey = "observer/start"
	// tableKey holds the wire.ObservedStamps of other nodes.
	tableKey = "observer/stamps"
)

// MarkRestored returns the metadata of a disk that is known to be old. Its node asks
// nobody to vouch for it, and vouches for no node that it has not heard from since.
func MarkRestored() []wal.Metadata {
	return []wal.Metadata{{Key: recordKey, Value: wire.Marshal(&wire.StartRecord{IsRestored: true})}, {Key: tableKey}}
}

type storedMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

// loadMetadata leaves message empty if log has no value for key.
func loadMetadata(log wal.Log, key string, message storedMessage) error {
	if err := message.UnmarshalVT(log.GetMetadata(key)); err != nil {
		return fmt.Errorf("decode log metadata %q: %w", key, err)
	}
	return nil
}

// saveMetadata runs done on the loop of env once message is durable.
func saveMetadata(env actor.Env, log wal.Log, key string, message storedMessage, done func()) {
	log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: key, Value: wire.Marshal(message)}}}, func() { env.Post(done) })
}
