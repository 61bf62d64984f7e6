package cork

import (
	"bytes"
	"net"
	"slices"
	"testing"
)

// recordWriter splits a write as crypto/tls does.
type recordWriter struct{ socket *Socket }

func (w recordWriter) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, recordBytes) {
		if _, err := w.socket.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestRecordsLeaveInOneWriteWhoseErrorIsReturned(t *testing.T) {
	local, remote := net.Pipe()
	socket, data, received := &Socket{Conn: local}, bytes.Repeat([]byte("abc"), recordBytes), make(chan []byte, 1)
	go func() {
		defer remote.Close()
		buffer := make([]byte, bufferBytes)
		count, _ := remote.Read(buffer)
		received <- buffer[:count]
	}()
	if _, err := socket.WriteThrough(recordWriter{socket}, data); err != nil || !bytes.Equal(<-received, data) {
		t.Fatalf("one read did not return all %d bytes; the write returned %v", len(data), err)
	}
	if _, err := socket.WriteThrough(recordWriter{socket}, data); err == nil {
		t.Fatal("a write to a closed connection succeeded")
	}
}
