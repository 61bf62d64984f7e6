package grpccodec

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"

	"github.com/jinhai-freight/plimsoll/internal/sys/cork"
)

// NewTLSCredentials is credentials.NewTLS with one system call for all records of a write.
func NewTLSCredentials(config *tls.Config) credentials.TransportCredentials {
	return corkedCredentials{credentials.NewTLS(config)}
}

type corkedCredentials struct {
	credentials.TransportCredentials
}

func (c corkedCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket := &cork.Socket{Conn: raw}
	secured, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, socket)
	return corkedConn{secured, socket}, info, err
}

func (c corkedCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket := &cork.Socket{Conn: raw}
	secured, info, err := c.TransportCredentials.ServerHandshake(socket)
	return corkedConn{secured, socket}, info, err
}

func (c corkedCredentials) Clone() credentials.TransportCredentials {
	return corkedCredentials{c.TransportCredentials.Clone()}
}

type corkedConn struct {
	net.Conn
	socket *cork.Socket
}

func (c corkedConn) Write(data []byte) (int, error) { return c.socket.WriteThrough(c.Conn, data) }
