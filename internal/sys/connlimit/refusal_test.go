package connlimit

import (
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusalAtTheLimitIsLogged(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var log strings.Builder
	limited, done := LimitListener(inner, 0, slog.New(slog.NewTextHandler(&log, nil))), make(chan error)
	go func() {
		_, err := limited.Accept()
		done <- err
	}()
	for range 2 {
		conn, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		_, err = conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, conn.Close())
	}
	require.NoError(t, limited.Close())
	require.ErrorIs(t, <-done, net.ErrClosed)
	require.Equal(t, 1, strings.Count(log.String(), "connection limit"))
}
