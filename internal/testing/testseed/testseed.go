// Package testseed gives tests random numbers whose seed is in the log, so that a failure can be replayed.
package testseed

import (
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"
)

const seedVariable = "PLIMSOLL_TEST_SEED"

// NewRandom returns a generator that is safe for concurrent use, and logs its seed.
// The seed is the value of PLIMSOLL_TEST_SEED, or random if that is not set.
func NewRandom(t testing.TB) *rand.Rand {
	t.Helper()
	seed := rand.Uint64()
	if text := os.Getenv(seedVariable); text != "" {
		var err error
		if seed, err = strconv.ParseUint(text, 10, 64); err != nil {
			t.Fatalf("%s is %q, expected an unsigned integer", seedVariable, text)
		}
	}
	t.Logf("%s=%d", seedVariable, seed)
	return rand.New(&lockedSource{source: rand.NewPCG(seed, 0)})
}

type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}
