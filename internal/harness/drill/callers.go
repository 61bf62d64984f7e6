package drill

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/client"
)

// runCallers calls request in a closed loop on callerCount goroutines, beside the probe. That lasts
// for FaultDuration and until one call has succeeded. It reports their number as NAME_count.
func (t *trial) runCallers(name string, callerCount int, request func(ctx context.Context, caller int) error) {
	t.logf("starting %d callers of %s", callerCount, name)
	t.runProbed(func() {
		var successCount atomic.Int64
		var lastFailure atomic.Pointer[error]
		var callers sync.WaitGroup
		ctx, cancel := context.WithCancel(t.ctx)
		defer callers.Wait()
		defer cancel()
		lastFailure.Store(new(fmt.Errorf("no %s has ended", name)))
		for caller := range callerCount {
			callers.Go(func() {
				for ctx.Err() == nil {
					if err := request(ctx, caller); err != nil {
						lastFailure.Store(&err)
					} else {
						successCount.Add(1)
					}
				}
			})
		}
		t.sleep(t.options.FaultDuration)
		t.waitUntil("a successful "+name, func(context.Context) error {
			if successCount.Load() == 0 {
				return *lastFailure.Load()
			}
			return nil
		})
		t.report.Details[name+"_count"] = float64(successCount.Load())
	})
}

// openClient returns a client whose connections and retry budget the recorded workload does not share.
func (t *trial) openClient() *client.Client {
	database, err := client.Open(t.ctx, t.clientConfig)
	t.require(err)
	return database
}

func newRandomValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	rand.Read(value)
	return value
}
