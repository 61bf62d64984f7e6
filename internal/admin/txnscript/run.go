package txnscript

import (
	"bytes"

	"github.com/jinhai-freight/plimsoll/client"
)

// Read is the result of one get statement.
type Read struct {
	Key []byte
	client.Value
}

// Run executes the statements in order, so each observes the writes before it.
// A condition that does not hold returns client.ErrConditionFailed.
func (script Script) Run(txn *client.Txn) ([]Read, error) {
	stored, err := txn.GetMany(script.listStoredKeys())
	if err != nil {
		return nil, err
	}
	var reads []Read
	for _, s := range script {
		switch s.verb {
		case verbPut:
			txn.Put(s.key, s.value)
		case verbDelete:
			txn.Delete(s.key)
		case verbDeletePrefix, verbDeleteRange:
			txn.DeleteRange(client.Range{Start: s.deleted.Start, End: s.deleted.End})
		case verbAdd:
			txn.AddBounded(s.key, s.amount, s.minimum, s.maximum)
		default:
			var value client.Value
			if !s.mayFollowWrite {
				value, stored = stored[0], stored[1:]
			} else if value, err = txn.Get(s.key); err != nil {
				return nil, err
			}
			if s.verb == verbGet {
				reads = append(reads, Read{Key: s.key, Value: value})
			} else if !s.isSatisfiedBy(value) {
				return nil, &client.Error{Kind: client.ErrConditionFailed, Message: string(s.verb), Key: s.key}
			}
		}
	}
	return reads, nil
}

// ReadWrittenRows reads the keys and ranges that the script would write, so that their durability policies apply to txn even if it writes nothing.
func (script Script) ReadWrittenRows(txn *client.Txn) error {
	var keys [][]byte
	for _, s := range script {
		if s.deleted != nil {
			for _, err := range txn.Scan(client.Range{Start: s.deleted.Start, End: s.deleted.End, Limit: 1}) {
				if err != nil {
					return err
				}
			}
		} else if !s.isRead() {
			keys = append(keys, s.key)
		}
	}
	_, err := txn.GetMany(keys)
	return err
}

// listStoredKeys returns the key of each read that is independent of the script's writes, so that one round trip serves them all.
func (script Script) listStoredKeys() (keys [][]byte) {
	for _, s := range script {
		if s.isRead() && !s.mayFollowWrite {
			keys = append(keys, s.key)
		}
	}
	return keys
}

func (s statement) isSatisfiedBy(value client.Value) bool {
	switch s.verb {
	case verbIfAbsent:
		return !value.Found
	case verbIfValue:
		return value.Found && bytes.Equal(value.Data, s.value)
	case verbIfVersion:
		return uint64(value.Version) == s.version
	default:
		return value.Found
	}
}
