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
			value, err := txn.Get(s.key)
			if err != nil {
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
