package transport

import (
	"bufio"
	"crypto/tls"
	"net"

	"github.com/jinhai-freight/plimsoll/internal/sys/cork"
)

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
	buffered := &bufferedSocket{Socket: cork.Socket{Conn: socket}, reader: bufio.NewReaderSize(socket, readBufferBytes)}
	return &tlsStream{Conn: newEnd(buffered, config), socket: buffered}
}

func (s *tlsStream) Write(data []byte) (int, error) { return s.socket.WriteThrough(s.Conn, data) }

type bufferedSocket struct {
	cork.Socket
	reader *bufio.Reader
}

func (s *bufferedSocket) Read(data []byte) (int, error) { return s.reader.Read(data) }
