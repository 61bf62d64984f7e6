package bulk

import (
	"errors"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func listKeys(rows kv.Mutations) (keys [][]byte) {
	for row := range rows.All() {
		keys = append(keys, row.Key)
	}
	return keys
}

// commitAbsentRows is commitRows for the rows whose keys do not exist. Each failed condition reveals another one, so the retries end.
func (l *Loader) commitAbsentRows(shard *shardBuffer, rows kv.Mutations, position []byte) (Counts, error) {
	keys := listKeys(rows)
	isTaken := make(map[string]bool, len(keys))
	for {
		var values []client.Value
		if err := l.job.DB().View(l.ctx, func(txn *client.Txn) (err error) {
			values, err = txn.GetMany(keys)
			l.job.RecordRead(txn.ReadPoint())
			return err
		}); err != nil {
			return Counts{}, err
		}
		shard.transaction.Reset()
		clear(isTaken)
		var absent kv.Mutations
		var existingKeys [][]byte
		index := 0
		for row := range rows.All() {
			if values[index].Found || isTaken[string(row.Key)] {
				existingKeys = append(existingKeys, row.Key)
			} else {
				shard.transaction.RequireVersion(row.Key, 0)
				absent, isTaken[string(row.Key)] = absent.Append(row), true
			}
			index++
		}
		written, err := l.commitRows(shard, absent, position)
		if err == nil {
			for _, key := range existingKeys {
				l.reportExisting(key)
			}
		}
		if !errors.Is(err, client.ErrConditionFailed) {
			return written, err
		}
	}
}
