package transport

import (
	"bufio"
	"crypto/tls"
	"net"
)

const socketBufferBytes = 128 << 10

// tlsStream is the dialing side of a TLS connection. crypto/tls makes one system
// call per 16 KiB record; tlsStream combines the records of one Write.
type tlsStream struct {
	*tls.Conn
	socket *corkedSocket
}

func newTLSStream(socket net.Conn, config *tls.Config) *tlsStream {
	config = config.Clone()
	config.DynamicRecordSizingDisabled = true
	corked := &corkedSocket{Conn: socket}
	return &tlsStream{Conn: tls.Client(corked, config), socket: corked}
}

func (s *tlsStream) Write(data []byte) (int, error) {
	const recordBytes = 16 << 10
	if len(data) <= recordBytes {
		return s.Conn.Write(data)
	}
	if s.socket.buffer == nil {
		s.socket.buffer = bufio.NewWriterSize(s.socket.Conn, socketBufferBytes)
	}
	s.socket.corked = true
	count, err := s.Conn.Write(data)
	s.socket.corked = false
	if err != nil {
		return count, err
	}
	return count, s.socket.buffer.Flush()
}

// corkedSocket buffers writes while corked is set.
type corkedSocket struct {
	net.Conn
	corked bool
	buffer *bufio.Writer
}

func (s *corkedSocket) Write(data []byte) (int, error) {
	if s.corked {
		return s.buffer.Write(data)
	}
	return s.Conn.Write(data)
}

// bufferedSocket reads ahead, so that one system call serves many TLS records.
type bufferedSocket struct {
	net.Conn
	buffer *bufio.Reader
}

func (s *bufferedSocket) Read(data []byte) (int, error) { return s.buffer.Read(data) }
