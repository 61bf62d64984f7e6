package localcluster

import (
	"os/exec"

	"github.com/jinhai-freight/plimsoll/internal/sys/scheduling"
)

// StartBusyLoops starts count processes that only use cores, as another tenant of a machine would. They run until stop is called.
func StartBusyLoops(count int, cores []int) (stop func(), err error) {
	var loops []*exec.Cmd
	stop = func() {
		for _, loop := range loops {
			// Kill fails only for a process that has exited, and Wait reports the signal.
			_, _ = loop.Process.Kill(), loop.Wait()
		}
	}
	for range count {
		// The loop ends by itself once this process has exited.
		loop := exec.Command("sh", "-c", `while kill -0 "$PPID"; do :; done`)
		if err = loop.Start(); err == nil {
			loops = append(loops, loop)
			err = scheduling.SetCores(loop.Process.Pid, cores)
		}
		if err != nil {
			stop()
			return nil, err
		}
	}
	return stop, nil
}
