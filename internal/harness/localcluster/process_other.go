//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes keeps an attached child in the parent's process group.
// There is no parent-death signal here, so the terminal's signals must reach it.
func newProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: isDetached}
}
