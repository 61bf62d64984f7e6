package transport

import (
	"bytes"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// FuzzReadMessages checks that any payload with a valid checksum is either
// rejected, or decodes to messages that can be routed and encoded again.
func FuzzReadMessages(f *testing.F) {
	f.Add(encodeFrame(&wire.Raft{Shard: 3, Entries: []*wire.RaftEntry{{Term: 1, Data: []byte("entry")}}})[frameHeaderBytes:])
	f.Add(encodeFrame(&wire.Read{Keys: [][]byte{[]byte("key")}}, &wire.Leaders{Shards: []uint32{1}, Terms: []uint64{2}})[frameHeaderBytes:])
	for kind := range 256 {
		f.Add([]byte{byte(kind), 2, 8, 1})
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		frame := append(startFrame(nil), payload...)
		finishFrame(frame)
		var delivery Delivery
		if _, err := (&frameReader{source: bytes.NewReader(frame)}).readMessages(&delivery); err != nil {
			return
		}
		for _, message := range delivery.Messages {
			const workerCount = 3
			if first, end := (actor.Assignment{WorkerCount: workerCount}).Route(message); first >= end || end > actor.FirstWorker+workerCount {
				t.Fatalf("%T is routed to actors [%d, %d)", message, first, end)
			}
			encoded := wire.AppendMessage(nil, message)
			decoded, _, err := wire.CutMessage(encoded)
			if err != nil || !bytes.Equal(wire.AppendMessage(nil, decoded), encoded) {
				t.Fatalf("%T changes when it is encoded again: error %v", message, err)
			}
		}
	})
}

// FuzzReadHandshake checks the bytes that a peer sends before it is identified.
func FuzzReadHandshake(f *testing.F) {
	f.Add([]byte(`{"version":1,"deployment_id":"test","from":1,"to":2,"lane":1}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		frame := append(startFrame(nil), payload...)
		finishFrame(frame)
		request, err := readHandshake[hello](bytes.NewReader(frame))
		if err == nil && request.validate(newTestConfig(2)) == nil && (request.Lane >= laneCount || request.From == 2) {
			t.Fatalf("accepted %+v", request)
		}
	})
}
