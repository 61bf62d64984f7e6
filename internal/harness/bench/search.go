package bench

import (
	"math"
	"runtime"
	"time"
)

const (
	searchRatePerCore = 1000
	// The search ends when the lowest failed rate is within searchPrecision of the highest passed one.
	searchPrecision = 1.06
	minSearchRate   = 50
	trialWarmUp     = 2 * time.Second
	trialDuration   = 8 * time.Second
	// A failed full run is repeated at confirmationBackoff times its rate.
	confirmationBackoff = 0.9
	maxConfirmations    = 5
)

// Trial summarizes one stage of the search for the headline rate.
type Trial struct {
	OfferedRate      float64 `json:"offered_rate"`
	DurationSeconds  float64 `json:"duration_seconds"`
	CommitsPerSecond float64 `json:"commits_per_second"`
	LatencyP99Ms     float64 `json:"latency_p99_ms"`
	StandbyLagMaxMs  float64 `json:"standby_lag_max_ms"`
	WithinLimits     bool    `json:"within_limits"`
}

func newTrial(m *Measurement) Trial {
	return Trial{
		OfferedRate:      m.Rate,
		DurationSeconds:  roundFigure(m.Duration.Seconds()),
		CommitsPerSecond: m.computeRate(m.CommitCount),
		LatencyP99Ms:     toMilliseconds(m.mergeLatency().Percentile(99)),
		StandbyLagMaxMs:  toMilliseconds(m.StandbyLag.Max),
		WithinLimits:     m.isWithinLimits(),
	}
}

func getInitialSearchRate(generatorCount int) float64 {
	return float64(searchRatePerCore * runtime.GOMAXPROCS(0) * generatorCount)
}

// searchRate returns the highest rate that passes tryRate, or minSearchRate if
// none does. It doubles or halves the rate until one trial has passed and one
// has failed, and then bisects.
func searchRate(rate float64, tryRate func(rate float64) (bool, error)) (float64, error) {
	passed, failed := 0.0, math.Inf(1)
	for failed > passed*searchPrecision && rate >= minSearchRate && rate <= MaxRate {
		ok, err := tryRate(rate)
		if err != nil {
			return 0, err
		}
		if ok {
			passed = rate
		} else {
			failed = rate
		}
		rate = math.Round(min((passed+failed)/2, rate*2))
	}
	return max(passed, minSearchRate), nil
}
