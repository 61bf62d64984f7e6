package wal

import (
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// ValueReader reads single entries. It keeps every segment open and every run list
// in memory, so that a read costs what one by address would. The log must never
// delete a segment.
type ValueReader struct {
	Log           *FileLog
	readers, runs sync.Map
}

// ReadEntry returns the data of one durable entry.
func (v *ValueReader) ReadEntry(group kv.ShardID, index uint64) ([]byte, error) {
	spans, err := v.Log.findSpans(group, index, index)
	if err != nil {
		return nil, err
	}
	item := spans[0]
	runs := item.runs
	if runs == nil {
		key := item.sequence<<16 | uint64(group)
		cached, exists := v.runs.Load(key)
		if !exists {
			item.firstIndex, item.lastIndex = 0, 1<<62
			reader, err := v.getReader(item.sequence + 1)
			if err != nil {
				return nil, err
			}
			data, err := reader.readPayload(item.runList)
			if err != nil {
				return nil, err
			}
			if cached, err = decodeRuns(data); err != nil {
				return nil, err
			}
			v.runs.Store(key, cached)
		}
		runs = selectRuns(cached.([]run), index, index)
	}
	reader, err := v.getReader(item.sequence)
	if err != nil {
		return nil, err
	}
	var read entryRead
	if err := reader.readRun(&read, runs[0], index, index); err != nil {
		return nil, err
	}
	return read.entries[0].Data, nil
}

func (v *ValueReader) getReader(sequence uint64) (*segmentReader, error) {
	if reader, exists := v.readers.Load(sequence); exists {
		return reader.(*segmentReader), nil
	}
	reader, err := v.Log.openReader(sequence)
	if err != nil {
		return nil, err
	}
	stored, isDuplicate := v.readers.LoadOrStore(sequence, reader)
	if isDuplicate {
		reader.close()
	}
	return stored.(*segmentReader), nil
}
