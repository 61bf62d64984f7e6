package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"
)

const (
	exitPollInterval = 2 * time.Millisecond
	// killTimeout allows for a process that is blocked in a disk write.
	killTimeout  = time.Minute
	logTailBytes = 4 << 10
)

var errNotRunning = errors.New("is not running")

// process is a node or the link emulator, through all its restarts.
//
// The PID file is locked by a descriptor that only the child holds, so the lock
// is held exactly while that PID is the child's. Any program can therefore tell
// whether the child runs, and none signals a PID that has been reused.
type process struct {
	name    string
	pidPath string
	logPath string

	mutex sync.Mutex
	// reaped is closed when the last child that this program started has been waited for.
	reaped     chan struct{}
	crashes    []error
	usageByPID map[int]Usage
}

// find returns the running child. The caller releases it.
func (p *process) find() (*os.Process, error) {
	file, err := os.Open(p.pidPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", p.name, errNotRunning)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	var pid int
	if _, err := fmt.Fscan(file, &pid); err != nil || pid <= 0 {
		return nil, fmt.Errorf("%s %w", p.name, errNotRunning) // A power failure can leave the file empty.
	}
	// On Linux the handle is a pidfd. Taking it before testing the lock closes the race with PID reuse.
	handle, err := os.FindProcess(pid)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return handle, nil
	}
	_ = handle.Release()
	if err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%s %w", p.name, errNotRunning)
}

// getPID returns zero if the child is not running.
func (p *process) getPID() int {
	handle, err := p.find()
	if err != nil {
		return 0
	}
	pid := handle.Pid
	_ = handle.Release()
	return pid
}

// start runs command with its output appended to the log, unless the child is running already.
func (p *process) start(command *exec.Cmd, isDetached bool) error {
	startLock := flock.New(p.pidPath + ".start")
	if err := startLock.Lock(); err != nil {
		return err
	}
	defer startLock.Close()
	if p.getPID() != 0 {
		return nil
	}
	logFile, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	// The file is renamed once it is complete, so a locked PID file always has the right PID.
	pidFile, err := os.Create(p.pidPath + ".new")
	if err != nil {
		return err
	}
	defer pidFile.Close()
	if err := syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("lock %s: %w", pidFile.Name(), err)
	}
	command.Stdout, command.Stderr = logFile, logFile
	command.ExtraFiles = append([]*os.File{pidFile}, command.ExtraFiles...)
	command.SysProcAttr = newProcessAttributes(isDetached)

	started := make(chan error)
	go p.supervise(command, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	if _, err = pidFile.WriteString(strconv.Itoa(command.Process.Pid) + "\n"); err == nil {
		err = os.Rename(pidFile.Name(), p.pidPath)
	}
	if err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	return nil
}

// supervise starts command, waits for it and records how it ended.
func (p *process) supervise(command *exec.Cmd, started chan<- error) {
	// The parent-death signal is sent when the forking thread exits, not the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		started <- err
		return
	}
	reaped := make(chan struct{})
	defer close(reaped)
	p.mutex.Lock()
	p.reaped = reaped
	p.mutex.Unlock()
	started <- nil

	err := command.Wait()
	p.recordUsage(command.Process.Pid, convertFinalUsage(command.ProcessState))
	status, _ := command.ProcessState.Sys().(syscall.WaitStatus)
	if err != nil && !p.wasTerminatedOnRequest(command.Process.Pid, status) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.crashes = append(p.crashes, fmt.Errorf("%s ended with %w; %s", p.name, err, p.describeLog()))
	}
}

// wasTerminatedOnRequest tells an injected kill from one by the out-of-memory killer.
func (p *process) wasTerminatedOnRequest(pid int, status syscall.WaitStatus) bool {
	requestedPID, _ := os.ReadFile(p.getTerminationPath())
	return status.Signaled() && string(requestedPID) == strconv.Itoa(pid)
}

// hasExitedUnexpectedly reports whether a stopped child ended without being asked to.
func (p *process) hasExitedUnexpectedly() bool {
	pid, _ := os.ReadFile(p.pidPath)
	requestedPID, _ := os.ReadFile(p.getTerminationPath())
	return strings.TrimSpace(string(pid)) != string(requestedPID)
}

func (p *process) getTerminationPath() string { return p.pidPath + ".terminated" }

func (p *process) signal(signal syscall.Signal) error {
	handle, err := p.find()
	if err != nil {
		return err
	}
	defer func() { _ = handle.Release() }()
	if err := handle.Signal(signal); errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("%s %w", p.name, errNotRunning)
	} else if err != nil {
		return fmt.Errorf("signal %s: %w", p.name, err)
	}
	return nil
}

// terminate sends signal and waits for the child to exit. It succeeds if the child is not running.
func (p *process) terminate(ctx context.Context, signal syscall.Signal) error {
	// The request is recorded in a file, because the child's parent may be another
	// program. On a full disk the signal is still sent.
	if pid, err := os.ReadFile(p.pidPath); err == nil {
		_ = os.WriteFile(p.getTerminationPath(), bytes.TrimSpace(pid), 0o644)
	}
	if err := p.signal(signal); err != nil && !errors.Is(err, errNotRunning) {
		return err
	}
	_ = p.signal(syscall.SIGCONT) // A paused child cannot handle SIGTERM; most often it has already exited.
	if err := pollUntil(ctx, exitPollInterval, func() bool { return p.getPID() == 0 }); err != nil {
		return fmt.Errorf("%s did not exit: %w", p.name, err)
	}
	p.mutex.Lock()
	reaped := p.reaped
	p.mutex.Unlock()
	if reaped == nil {
		return nil
	}
	select {
	case <-reaped:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%s did not exit: %w", p.name, ctx.Err())
	}
}

func (p *process) kill() error {
	ctx, cancel := context.WithTimeout(context.Background(), killTimeout)
	defer cancel()
	return p.terminate(ctx, syscall.SIGKILL)
}

func (p *process) getCrashes() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return errors.Join(p.crashes...)
}

// describeLog returns the log's path and its most useful part: the start of a panic, or else the end.
func (p *process) describeLog() string {
	const searchBytes = 1 << 20
	file, err := os.Open(p.logPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-searchBytes, io.SeekEnd) // Fails, and so reads from the start, if the log is shorter.
	data, _ := io.ReadAll(io.LimitReader(file, searchBytes))
	text := "\n" + string(data)
	start := max(strings.LastIndex(text, "\npanic: "), strings.LastIndex(text, "\nfatal error: "))
	if start < 0 {
		start = max(0, len(text)-logTailBytes)
	}
	return fmt.Sprintf("from %s:\n%s", p.logPath, strings.TrimSpace(text[start:min(len(text), start+logTailBytes)]))
}

func pollUntil(ctx context.Context, interval time.Duration, isDone func() bool) error {
	for !isDone() {
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
