//go:build slow

package conformance

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const proxyBufferBytes = 16 << 10

// proxyGroup is the network between the clients and the nodes of one deployment.
type proxyGroup struct {
	// replyGate is write-locked while replies are withheld.
	replyGate sync.RWMutex
	// dropCount counts the calls of dropReplies. replyGate guards it.
	dropCount int
	// bytesPerSecond, unless it is zero, limits each direction of each connection.
	bytesPerSecond atomic.Int64
	// maxReplyBytes, unless it is zero, ends a connection once it has carried that many bytes of replies.
	maxReplyBytes atomic.Int64
	// byteCount is the total of both directions.
	byteCount atomic.Int64
}

// startProxy returns the address of a TCP proxy to target.
func (g *proxyGroup) startProxy(t *testing.T, host, target string) string {
	t.Helper()
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go g.forwardConnection(caller, target)
		}
	}()
	return listener.Addr().String()
}

func (g *proxyGroup) forwardConnection(caller net.Conn, target string) {
	defer caller.Close()
	node, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		defer node.Close()
		g.copyBytes(node, caller, func(int64) bool { return true })
	}()
	initialDropCount := g.getDropCount()
	g.copyBytes(caller, node, func(byteCount int64) bool {
		maxBytes := g.maxReplyBytes.Load()
		return g.getDropCount() == initialDropCount && (maxBytes == 0 || byteCount <= maxBytes)
	})
}

// copyBytes returns after any error, or when mayForward refuses the number of bytes that it has read.
func (g *proxyGroup) copyBytes(destination io.Writer, source io.Reader, mayForward func(byteCount int64) bool) {
	buffer := make([]byte, proxyBufferBytes)
	for byteCount := int64(0); ; {
		length, err := source.Read(buffer)
		if byteCount += int64(length); err != nil || !mayForward(byteCount) {
			return
		}
		if limit := g.bytesPerSecond.Load(); limit != 0 {
			time.Sleep(time.Duration(length) * time.Second / time.Duration(limit))
		}
		g.byteCount.Add(int64(length))
		if _, err := destination.Write(buffer[:length]); err != nil {
			return
		}
	}
}

// getDropCount blocks while replies are withheld.
func (g *proxyGroup) getDropCount() int {
	g.replyGate.RLock()
	defer g.replyGate.RUnlock()
	return g.dropCount
}

// dropReplies forwards requests but no replies while run runs. Each open connection then breaks in place of its next reply.
func (g *proxyGroup) dropReplies(run func()) {
	g.replyGate.Lock()
	defer g.replyGate.Unlock()
	g.dropCount++
	run()
}
