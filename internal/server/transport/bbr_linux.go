package transport

import (
	"errors"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// probeWindowSegments is the congestion window of BBR while it probes for the round trip.
const probeWindowSegments = 4

// canResetBBR is false if the kernel would let a socket leave BBR, but not return to it.
var canResetBBR = sync.OnceValue(func() bool {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	return resetBBR(descriptor) == nil
})

// resetBBR selects Reno first, because the kernel ignores the selection of the current algorithm. The congestion window is kept.
func resetBBR(descriptor int) error {
	return errors.Join(
		unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"),
		unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"))
}

// postponeRoundTripProbe resets the BBR state of connection, if it has one. It does nothing and
// returns false if connection has a backlog or a loss, because BBR then needs its estimates.
func postponeRoundTripProbe(connection net.Conn) (isDone bool, err error) {
	err = controlSocket(connection, func(descriptor int) error {
		algorithm, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if isDone = algorithm != "bbr" || !canResetBBR(); isDone {
			return nil
		}
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Notsent_bytes > 0 || info.Lost > 0 || info.Snd_cwnd <= probeWindowSegments {
			return err
		}
		isDone = true
		return resetBBR(descriptor)
	})
	return isDone, err
}
