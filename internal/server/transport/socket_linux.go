package transport

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setAcknowledgeTimeout makes the kernel end the connection when sent data stays
// unacknowledged for timeout.
func setAcknowledgeTimeout(connection net.Conn, timeout time.Duration) error {
	return controlSocket(connection, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

func controlSocket(connection net.Conn, control func(descriptor int) error) error {
	socket, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	controlErr := socket.Control(func(descriptor uintptr) { optionErr = control(int(descriptor)) })
	return errors.Join(controlErr, optionErr)
}
