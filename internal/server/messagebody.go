package server

import (
	"io"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// progressChunkBytes take 156 ms at the lowest bandwidth that transferChunkBytes permits, a third of the Go client's probe timeout.
const progressChunkBytes = 16 << 10

// messageBody reads one message of a stream in chunks. It closes the connection if they arrive too slowly.
type messageBody struct {
	stream                 *limitedStream
	length, remainingBytes int
	// unconfirmedBytes have arrived since timer was last reset.
	unconfirmedBytes int
	timer            *time.Timer
	reportTime       time.Time
}

// openBody starts to read a message of length bytes. The caller must call close.
func (s *limitedStream) openBody(length int) messageBody {
	return messageBody{stream: s, length: length, remainingBytes: length, timer: s.startCloseTimer(timing.TransferChunkTimeout), reportTime: time.Now()}
}

func (b *messageBody) close() {
	b.timer.Stop()
	b.stream.conn.RecordMessage(b.length - b.remainingBytes)
}

// readChunk returns at most maxBytes, which the caller must free.
func (b *messageBody) readChunk(maxBytes int) (mem.BufferSlice, error) {
	chunk, err := b.stream.reader.Read(min(maxBytes, b.remainingBytes, progressChunkBytes))
	if err != nil {
		return nil, err
	}
	b.remainingBytes -= chunk.Len()
	if b.unconfirmedBytes += chunk.Len(); b.unconfirmedBytes >= transferChunkBytes {
		b.unconfirmedBytes = 0
		b.timer.Reset(timing.TransferChunkTimeout)
	}
	if b.remainingBytes > 0 && b.stream.onProgress != nil && time.Since(b.reportTime) >= timing.UploadProgressInterval {
		b.reportTime = time.Now()
		b.stream.onProgress()
	}
	return chunk, nil
}

// Read implements io.Reader.
func (b *messageBody) Read(buffer []byte) (int, error) {
	if b.remainingBytes == 0 {
		return 0, io.EOF
	}
	chunk, err := b.readChunk(len(buffer))
	defer chunk.Free()
	return chunk.CopyTo(buffer), err
}

// readBuffered allocates the copy of the message only once all its bytes have arrived.
func (b *messageBody) readBuffered() ([]byte, error) {
	var buffers mem.BufferSlice
	defer func() { buffers.Free() }()
	for b.remainingBytes > 0 {
		chunk, err := b.readChunk(b.remainingBytes)
		if err != nil {
			return nil, err
		}
		buffers = append(buffers, chunk...)
	}
	return buffers.Materialize(), nil
}
