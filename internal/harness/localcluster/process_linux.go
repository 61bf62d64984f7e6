package localcluster

import "syscall"

// newProcessAttributes gives a child its own process group, so that the terminal's
// signals reach only the parent. Unless it is detached, it dies with the parent.
func newProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	if isDetached {
		return &syscall.SysProcAttr{Setsid: true}
	}
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
