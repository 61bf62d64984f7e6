package transport

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// dialWithBBR returns a session with a bandwidth estimate, whose peer reads nothing.
func dialWithBBR(t *testing.T) *session {
	if !canResetBBR() {
		t.Skip("this process cannot select BBR")
	}
	listener := listenOnLoopback(t)
	t.Cleanup(func() { listener.Close() })
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	if err := controlSocket(socket, resetBBR); err != nil {
		t.Fatal(err)
	}
	if _, err := socket.Write([]byte("data")); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "BBR has a bandwidth estimate", func() bool { return hasBandwidthEstimate(t, socket) })
	return &session{socket: socket}
}

func hasBandwidthEstimate(t *testing.T, socket net.Conn) bool {
	t.Helper()
	var info *unix.TCPBBRInfo
	if err := controlSocket(socket, func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPCCBBRInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
		return err
	}); err != nil || info.Min_rtt == 0 {
		t.Fatalf("TCP_CC_INFO returned %+v and %v, expected the state of BBR", info, err)
	}
	return info.Bw_lo != 0 || info.Bw_hi != 0
}

func TestBBRIsResetWithoutBacklog(t *testing.T) {
	current := dialWithBBR(t)
	if err := current.maybeResetBBR(time.Now()); err != nil || hasBandwidthEstimate(t, current.socket) {
		t.Fatalf("maybeResetBBR returned %v, expected it to discard the bandwidth estimate", err)
	}
}

func TestBBRKeepsItsStateWithBacklog(t *testing.T) {
	current := dialWithBBR(t)
	err := current.socket.SetWriteDeadline(time.Now().Add(time.Second))
	for chunk := make([]byte, 1<<20); err == nil; {
		_, err = current.socket.Write(chunk)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
	now := time.Now()
	if err := current.maybeResetBBR(now); err != nil || !hasBandwidthEstimate(t, current.socket) || current.nextBBRReset.Sub(now) != bbrResetRetryDelay {
		t.Fatalf("maybeResetBBR returned %v and is due again in %v, expected it to keep the estimate and retry in %v", err, current.nextBBRReset.Sub(now), bbrResetRetryDelay)
	}
}
