// Package framed is a prototype of the Batch stream without gRPC: length-prefixed
// protobuf messages on a TCP connection, with neither TLS nor authentication.
package framed

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"os"
	"sync"
)

// IsEnabled selects the prototype in clients and nodes.
var IsEnabled = os.Getenv("PLIMSOLL_FRAMED") != ""

// Preface starts a connection. That of HTTP/2 starts with 'P'.
const Preface = 'F'

// Stream is one end of a connection.
type Stream struct {
	net.Conn
	Reader *bufio.Reader
	mutex  sync.Mutex
	buffer []byte
}

// NewStream wraps socket.
func NewStream(socket net.Conn) *Stream {
	return &Stream{Conn: socket, Reader: bufio.NewReaderSize(socket, 128<<10)}
}

func (s *Stream) Read(data []byte) (int, error) { return s.Reader.Read(data) }

// ReadFrame decodes the next frame into message.
func (s *Stream) ReadFrame(message interface{ UnmarshalVTUnsafe(data []byte) error }) error {
	length, err := binary.ReadUvarint(s.Reader)
	if err != nil {
		return err
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(s.Reader, payload); err != nil {
		return err
	}
	return message.UnmarshalVTUnsafe(payload)
}

// WriteFrame sends payload.
func (s *Stream) WriteFrame(payload []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buffer = append(binary.AppendUvarint(s.buffer[:0], uint64(len(payload))), payload...)
	_, err := s.Write(s.buffer)
	return err
}
