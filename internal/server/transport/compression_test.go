package transport

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func newTestAck(index uint64) *wire.StreamAck {
	return &wire.StreamAck{Shard: 3, Timeline: 0x0123456789abcdef, Received: 1<<50 + index<<16, WindowBytes: 4 << 20, StreamId: 0xfedcba9876543210}
}

func TestRepeatedMessagesBetweenSitesAreCompressed(t *testing.T) {
	sender, receiver := startPair(t, false, true)
	var uncompressedBytes uint64
	for index := range uint64(100) {
		acks := []wire.Message{newTestAck(2 * index), newTestAck(2*index + 1)}
		uncompressedBytes += uint64(len(encodeFrame(acks...)))
		sender.sendMessages(2, acks...)
		for _, expected := range acks {
			if received := receiveValue(t, receiver.received[wire.ControlLane]).message; !bytes.Equal(encodeFrame(received), encodeFrame(expected)) {
				t.Fatalf("received {%v}, expected {%v}", received, expected)
			}
		}
	}
	if sentBytes := sender.GetStats(wire.ControlLane).SentBytes.Load(); sentBytes > uncompressedBytes/2 {
		t.Errorf("sent %d bytes, expected at most half of %d", sentBytes, uncompressedBytes)
	}
}

func TestCompressedAndPlainFramesOfAnySizeShareAStream(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var stream bytes.Buffer
	var sending dictionary
	reader := frameReader{source: &stream}
	for range 500 {
		payload := make([]byte, random.IntN(1<<random.IntN(18)))
		alphabetSize := 1 << random.IntN(9)
		for index := range payload {
			payload[index] = byte(random.IntN(alphabetSize))
		}
		frame := append(startFrame(nil), payload...)
		if finishFrame(frame); random.IntN(4) > 0 {
			frame, payload = sending.compressFrames(slices.Repeat(frame, 2)), slices.Repeat(payload, 2)
		}
		stream.Write(frame)
		if received, err := reader.readPayload(kv.MaxMessageBytes); err != nil || !bytes.Equal(received, payload) {
			t.Fatalf("read %d bytes with error %v, expected the %d that were written", len(received), err, len(payload))
		}
	}
}

func TestInvalidCompressedFrameIsAProtocolError(t *testing.T) {
	var sending dictionary
	first := sending.compressFrames(encodeFrame(newTestAck(1)))
	first[len(first)/2] ^= 1
	for name, frame := range map[string][]byte{
		"flipped bit":        first,
		"missing dictionary": sending.compressFrames(encodeFrame(newTestAck(1))),
		"oversized payload":  new(dictionary).compressFrames(encodeFrame(&wire.ChangeBatch{Commits: make([]byte, maxCompressibleBytes)})),
	} {
		if _, err := (&frameReader{source: bytes.NewReader(frame)}).readPayload(kv.MaxMessageBytes); !errors.Is(err, errProtocol) {
			t.Errorf("%s: got the error %v, expected %v", name, err, errProtocol)
		}
	}
}

func BenchmarkCompressAcknowledgments(b *testing.B) {
	var stream bytes.Buffer
	var sending dictionary
	reader := frameReader{source: &stream}
	for index := uint64(0); b.Loop(); index += 2 {
		stream.Write(sending.compressFrames(encodeFrame(newTestAck(index), newTestAck(index+1))))
		if _, err := reader.readPayload(kv.MaxMessageBytes); err != nil {
			b.Fatal(err)
		}
	}
}
