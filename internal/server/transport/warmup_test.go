package transport

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestNewStreamIsCopiedOnlyToSteadyConnectionAndOnlyWhileItWarmsUp(t *testing.T) {
	for _, isCatchingUp := range []bool{false, true} {
		p, start := &peer{}, time.Now()
		p.connections[wire.DataLane] = []*outbound{{}, {}}
		commits := make([]byte, minWindowBatchBytes)
		for elapsed := time.Duration(0); elapsed < 4*warmUpDuration; elapsed += 100 * time.Millisecond {
			if p.selectCopyConnection(&wire.ChangeBatch{Commits: commits, IsFull: isCatchingUp}, 0, start.Add(elapsed)) != nil {
				t.Fatalf("the first stream was copied at %v", elapsed)
			}
			if elapsed < 2*warmUpDuration {
				continue
			}
			isCopied := p.selectCopyConnection(&wire.ChangeBatch{Commits: commits}, 1, start.Add(elapsed)) != nil
			if expected := !isCatchingUp && elapsed < 3*warmUpDuration; isCopied != expected {
				t.Fatalf("isCopied is %t at %v with isCatchingUp %t, expected %t", isCopied, elapsed, isCatchingUp, expected)
			}
		}
	}
}
