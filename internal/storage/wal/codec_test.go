package wal

import (
	"reflect"
	"testing"
)

// FuzzDecoders checks that no input panics in the decoders or in replay, and that
// an accepted batch survives another encoding.
func FuzzDecoders(f *testing.F) {
	batch := Batch{
		Updates: []Update{{
			Group: 3, Delete: true, Reset: &Reset{ReplicaID: 1, Index: 4, Term: 2}, HardState: &HardState{Term: 3, Vote: 1, Commit: 5},
			Entries: []Entry{{Index: 5, Term: 2, Data: []byte("data")}, {Index: 6, Term: 300, Type: 200}},
		}},
		Metadata: []Metadata{{Key: "kept", Value: []byte{}}, {Key: "deleted"}},
	}
	body, entryOffsets := appendBatch(nil, nil, batch)
	table, index := NewTable(), entryIndex{}
	table.Apply(batch)
	index.addBatch(batch, 1, 0, entryOffsets)
	f.Add(body, appendCheckpoint(nil, table))
	f.Add(appendRuns(nil, index[3][0].runs), index.encodeSegment(1)[lengthSize:])

	f.Fuzz(func(t *testing.T, body, summary []byte) {
		_, _ = decodeRuns(body)
		_, _ = entryIndex{}.loadDirectory(summary, 1)
		log := &FileLog{table: NewTable(), index: entryIndex{}}
		checkpoint := decoder{data: summary}
		if table := checkpoint.readCheckpoint(); checkpoint.err == nil {
			log.table = table
		}
		if log.replayFrame(NewQueue(log.table), body, 2, 0) == nil {
			log.index.dropSegments(2, log.table)
		}

		input := decoder{data: body}
		decoded, _ := input.readBatch()
		if input.err != nil {
			return
		}
		encoded, expectedOffsets := appendBatch(nil, nil, decoded)
		input = decoder{data: encoded}
		actual, offsets := input.readBatch()
		if input.err != nil || input.hasMore() || !reflect.DeepEqual(actual, decoded) || !reflect.DeepEqual(offsets, expectedOffsets) {
			t.Fatalf("decoded %+v at offsets %v with error %v, expected %+v at %v", actual, offsets, input.err, decoded, expectedOffsets)
		}
	})
}
