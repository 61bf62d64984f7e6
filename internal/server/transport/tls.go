package transport

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
)

const socketBufferBytes = 128 << 10

// tlsStream is one end of a TLS connection. crypto/tls makes one system call per
// 16 KiB record; tlsStream combines the records of one Write, and reads ahead.
type tlsStream struct {
	*tls.Conn
	socket *bufferedSocket
}

// newTLSStream wraps socket with newEnd, which is tls.Client or tls.Server.
func newTLSStream(newEnd func(net.Conn, *tls.Config) *tls.Conn, socket net.Conn, config *tls.Config) *tlsStream {
	config = config.Clone()
	config.DynamicRecordSizingDisabled = true
	buffered := &bufferedSocket{Conn: socket, reader: bufio.NewReaderSize(socket, readBufferBytes)}
	return &tlsStream{Conn: newEnd(buffered, config), socket: buffered}
}

func (s *tlsStream) Write(data []byte) (int, error) {
	const recordBytes = 16 << 10
	if len(data) <= recordBytes {
		return s.Conn.Write(data)
	}
	s.socket.cork()
	count, err := s.Conn.Write(data)
	if err != nil {
		return count, err
	}
	return count, s.socket.uncork()
}

// bufferedSocket buffers all reads, and the writes between cork and uncork.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader

	// mutex is needed because crypto/tls also writes alerts from the reading goroutine.
	mutex    sync.Mutex
	isCorked bool
	writer   *bufio.Writer
}

func (s *bufferedSocket) Read(data []byte) (int, error) { return s.reader.Read(data) }

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCorked {
		return s.writer.Write(data)
	}
	return s.Conn.Write(data)
}

func (s *bufferedSocket) cork() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCorked = true; s.writer == nil {
		s.writer = bufio.NewWriterSize(s.Conn, socketBufferBytes)
	}
}

func (s *bufferedSocket) uncork() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCorked = false
	return s.writer.Flush()
}
