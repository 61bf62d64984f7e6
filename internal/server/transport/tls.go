package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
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

// watchCertificate closes the socket of stream once the peer's certificate has expired or lost its authority, until ctx ends.
func (t *Transport) watchCertificate(ctx context.Context, stream io.ReadWriter) {
	secured, ok := stream.(*tlsStream)
	if !ok {
		return
	}
	state := secured.ConnectionState()
	t.startGoroutine(func() {
		ticker := time.NewTicker(timing.TokenRevalidationInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			if _, err := t.config.Authenticator.IdentifyPeer(state); err != nil {
				t.config.Logger.Warn("closing a peer connection whose certificate is no longer valid", "address", secured.RemoteAddr().String(), "error", err)
				secured.socket.Close()
				return
			}
		}
	})
}

type bufferedSocket struct {
	cork.Socket
	reader *bufio.Reader
}

func (s *bufferedSocket) Read(data []byte) (int, error) { return s.reader.Read(data) }
