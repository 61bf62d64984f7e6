// Package cork combines the TLS records of one write into one system call, and so into fewer packets.
package cork

import (
	"bufio"
	"cmp"
	"io"
	"net"
	"sync"
)

const recordBytes, bufferBytes = 16 << 10, 128 << 10

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferBytes) }}

// Socket is the connection below a TLS connection.
type Socket struct {
	net.Conn

	// mutex is needed because crypto/tls also writes alerts from the reading goroutine.
	mutex sync.Mutex
	// writer is nil outside WriteThrough.
	writer *bufio.Writer
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writer != nil {
		return s.writer.Write(data)
	}
	return s.Conn.Write(data)
}

// WriteThrough writes data to secured, the TLS connection above s. Calls must not overlap.
func (s *Socket) WriteThrough(secured io.Writer, data []byte) (int, error) {
	if len(data) <= recordBytes {
		return secured.Write(data)
	}
	writer := writers.Get().(*bufio.Writer)
	defer writers.Put(writer)
	writer.Reset(s.Conn)
	s.mutex.Lock()
	s.writer = writer
	s.mutex.Unlock()

	count, err := secured.Write(data)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writer = nil
	return count, cmp.Or(err, writer.Flush())
}
