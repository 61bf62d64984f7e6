package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// The generators of one run may share nothing but the store, so they exchange
// messages through it. A message is a series of chunks, followed by a key that
// holds their count.
const (
	messageChunkBytes   = 1 << 20
	messagePollInterval = 100 * time.Millisecond
	metadataTimeout     = time.Minute
)

// PublishMessage stores data under name, which must be unique within the run.
func (w *Workload) PublishMessage(ctx context.Context, name string, data []byte) error {
	var rows []client.Row
	for chunk := range slices.Chunk(data, messageChunkBytes) {
		rows = append(rows, client.Row{Key: w.formatChunkKey(name, int64(len(rows))), Value: chunk})
	}
	rows = append(rows, client.Row{Key: w.formatMetadataKey(name), Value: kv.FormatInteger(int64(len(rows)))})
	for _, row := range rows {
		if _, err := w.putMetadata(ctx, row); err != nil {
			return fmt.Errorf("publish message %s: %w", name, err)
		}
	}
	return nil
}

// putMetadata writes row, and tries again for up to metadataTimeout, because the
// cluster may still be recovering from a fault. Writing a row twice does no harm.
func (w *Workload) putMetadata(ctx context.Context, row client.Row) (client.Timestamp, error) {
	for start := time.Now(); ; time.Sleep(messagePollInterval) {
		timestamp, err := w.store.PutRows(ctx, []client.Row{row})
		if err == nil || ctx.Err() != nil || time.Since(start) > metadataTimeout {
			return timestamp, err
		}
	}
}

// ReceiveMessage waits until a generator has published name, and returns its data.
func (w *Workload) ReceiveMessage(ctx context.Context, name string) ([]byte, error) {
	header, err := w.waitForKey(ctx, w.formatMetadataKey(name))
	if err != nil {
		return nil, fmt.Errorf("wait for message %s: %w", name, err)
	}
	chunkCount, ok := kv.ParseInteger(header)
	if !ok {
		return nil, fmt.Errorf("message %s has chunk count %.32q, expected an integer", name, header)
	}
	var data []byte
	for index := range chunkCount {
		chunk, err := w.waitForKey(ctx, w.formatChunkKey(name, index))
		if err != nil {
			return nil, fmt.Errorf("read chunk %d of message %s: %w", index, name, err)
		}
		data = append(data, chunk...)
	}
	return data, nil
}

func (w *Workload) formatChunkKey(name string, index int64) []byte {
	return w.formatMetadataKey(fmt.Sprintf("%s/%d", name, index))
}

func (w *Workload) waitForKey(ctx context.Context, key []byte) ([]byte, error) {
	for {
		value, err := w.store.Get(ctx, key)
		if err != nil && !errors.Is(err, client.ErrUnavailable) || value.Found {
			return value.Data, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(messagePollInterval):
		}
	}
}
